# A few fast senders close the editors of another gateway

**Found by.** An independent tester of the host, a model, on real processes.

**Symptom.** Five sockets on one gateway kept 100 frames each in flight, whose turns took 3 ms. On another gateway, 150 editors sent a cheap edit every 300 ms. The editors closed with 1013 `overload`, without any fault.
All 150 closed in two of two runs, and in one run of 697cb97. In two later runs none closed, and edits waited up to 6.1 s. No data was lost.

The [exclusion of a stream's end from the credit](slow-closes-throttle-editors-of-another-gateway.md) makes this more likely while a third gateway's 800 sockets close with an `OnClose` of 40 ms.
The builds ran side by side on a loaded machine. Without the fast senders, that end delayed edits by at most 0.56 s.

| Runs with a stream's end in which editors closed | Before the exclusion | With it |
|---|---|---|
| 150 editors | 0 of 2 | 3 of 3 |
| 80 editors | 0 of 5 | 4 of 5 |

**Cause.** A room has one credit, which counts events, and each gateway gets it. In a logging build, it oscillated with a period of about 6 s: it grew to unlimited, the fast senders' gateway sent a burst,
and `Credit.AddSample` (`internal/flow/credit.go`) about halved it six times, to one event per 100 ms. Its mean was below the editors' 500 events/s, so their frames timed out in their gateway.
[Turns of 100 ms](burst-of-one-socket-closes-other-editors.md) close editors through the same shared credit. Why the earlier samples avoided the closes during an end was not established.

**Fix.** The host [schedules gateways by turn time](../turn-queue.md), and each has a credit of its own. Before that, removing the shift of `creditStartTime` did not help. Reverting the exclusion would let slow closes alone close editors again.

**A fix that was tried and is not included.** `recordTurnTime` kept each stream's share of the room's last second of turn time, and `getEventIntervalMilliseconds` applied the room's credit
only to streams with at least half of an equal share. A second variant did not count the batches of a stream's end, which `recordTurnTime` charges to the gateway of the last completed event.

| Real processes, 150 editors, four clusters at once on four cores | Unchanged | First variant | Second variant |
|---|---|---|---|
| Longest edit without an end | 4.9 and 6.1 s | 0.21 and 0.51 s | 0.29 s |
| Runs with an end in which all editors closed | 2 of 2 | 2 of 2 | 1 of 3, and edits took 8 s in the others |

With either variant, the test below and `TestSlowTurnsDoNotLimitTheCreditOfAnotherGateway` passed, and no other test of `internal/host` or simulation of bursts and stream ends changed its result.
That confirms the shared credit as the cause without an end. The remaining delay during an end was not traced. The attempt also leaves gateways below the threshold without any credit,
and charges a mixed batch to one gateway. Neither effect was measured, and the full suite did not run with it.

**Tests.** `TestFastSendersCloseNoEditorOfAnotherGateway` shows the bug, and `TestManyEditorsStayOpenWithoutFastSenders` is its control. Their editors send every 200 ms:
at 300 ms, the simulation closes editors within 25 s with turns of 4 ms, but not of 3 ms. `TestFastSendersAndAStreamEndCloseNoEditorOfAThirdGateway` has the case with a stream's end. The fix was not run on real processes with this workload.
