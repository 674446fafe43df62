# A graceful restart of one gateway closed the editors of another

**Found by.** An independent tester of the host, a model, on real processes.

**Symptom.** A room had 1,500 sockets on one gateway and 150 editors on another, and `OnClose` took 20 ms. Within 15 s of the first gateway's SIGTERM, 148 to 150 editors closed with 1013 `overload`.
The same happened when the 1,500 clients disconnected and rejoined. Version 697cb97 has the bug too.

**Cause.** The gateway sends these closes as ordinary events, at least 8 at a time. The room's credit took them for a standing queue, and fell to about one event per close turn for every gateway.
The [fix for a stream's end](slow-closes-throttle-editors-of-another-gateway.md) did not cover single close events.

**Fix.** The executor times the turns of close events, and the credit subtracts that time from the wait of each queued event (now `internal/host/turnqueue/charge.go`).
A batch that mostly ran closes does not update the turn duration that caps the credit. In one run of each trigger, no editor closed, and edits took at most 0.35 s (restart) and 0.99 s (disconnects).
Taking no sample from a batch with a close was rejected: a room with a close in every batch would have no flow control.

**Still open.** A later tester, a model, combined an `OnClose` of 150 ms with mass disconnects on four gateways, and with moves. In one run each, 17 of 25 editors closed with 1013
after the fix, and 19 before it. A simulation reproduces it, also with the [turn queue](../turn-queue.md). The probable cause is that an edit cannot overtake the closes that its own gateway
has sent: eight on each of four gateways take 4.8 s, and a move leaves the edit 2 s.

**Cost.** Each close event reads the clock twice, and each batch with one visits the room's queued events once.
Slow closes alone no longer lower the credit, even if new joins keep causing them. The gateway's limit on unanswered events and the stream's window then bound the queue.

**Test.** `TestCreditExcludesOnlyTheTurnsOfCloseEvents`, which includes overloads by frames and by joins between closes.
`TestSlowClosesOnSeveralGatewaysCloseNoEditorOfAMovingRoom` is expected to fail.
