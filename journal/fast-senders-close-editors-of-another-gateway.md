# A few fast senders close the editors of another gateway

**Found by.** An independent tester of the host, a model, on real processes.

**Symptom.** Five sockets on one gateway kept 100 frames each in flight, whose turns took 3 ms. On another gateway, 150 editors sent a cheap edit every 300 ms. The editors closed with 1013 `overload`, without any fault.
All 150 closed in two of two runs, and in one run of 697cb97. No data was lost.

The [exclusion of a stream's end from the credit](slow-closes-throttle-editors-of-another-gateway.md) makes this more likely while a third gateway's 800 sockets close with an `OnClose` of 40 ms.
The builds ran side by side on a loaded machine. Without the fast senders, that end delayed edits by at most 0.56 s.

| Runs with a stream's end in which editors closed | Before the exclusion | With it |
|---|---|---|
| 150 editors | 0 of 2 | 3 of 3 |
| 80 editors | 0 of 5 | 4 of 5 |

**Cause.** A room has one credit, which counts events, and each gateway gets it. In a logging build, it oscillated with a period of about 6 s: it grew to unlimited, the fast senders' gateway sent a burst,
and `Credit.AddSample` (`internal/flow/credit.go`) about halved it six times, to one event per 100 ms. Its mean was below the editors' 500 events/s, so their frames timed out in their gateway.
[Turns of 100 ms](burst-of-one-socket-closes-other-editors.md) close editors through the same shared credit. Why the earlier samples avoided the closes during an end was not established.

**Fix.** None. Removing the shift of `creditStartTime` did not help. Reverting the exclusion would let slow closes alone close editors again.

**Cost.** None, because the product is unchanged.

**Tests.** `TestFastSendersCloseNoEditorOfAnotherGateway` is an expected failure, and `TestManyEditorsStayOpenWithoutFastSenders` is its control. Their editors send every 200 ms:
at 300 ms, the simulation closes editors within 25 s with turns of 4 ms, but not of 3 ms. No test covers the case with a stream's end.
