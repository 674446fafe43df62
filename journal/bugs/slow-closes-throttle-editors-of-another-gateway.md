# Slow closes of one gateway's sockets throttled the editors of another

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** A gateway with 1,500 sockets of a room was cut off for 2.5 s, and `OnClose` took 20 ms. The edits of 150 editors on a healthy gateway fell from 500 to about 30 per second, and then all of them closed with 1013.
A crash of a gateway with 500 sockets and closes of 50 ms did the same in one of three runs.

**Cause.** The room's credit took the time of a [stream's end](gateway-crash-closes-editors-of-other-gateways.md) for a standing queue, although no lower rate of edits could shorten it.
Edits waited for the closes, and `interleaveIfDelayed` gave them the arrival times of the opens that waited behind the end. The duration of the close turns could also cap the credit.

**Fix.** The credit does not count the time of an end's batches, the wait of the events that cannot overtake it, or the duration of its turns (`internal/host/credit.go`).
Taking no samples during an end was rejected: a room whose streams end continuously would have no flow control, and a low credit would not recover.

**Cost.** Each batch of an end visits the room's queued events once. The room still has one credit for all gateways, so a real overload through one lowers the rate of each.

**With a move.** If the room moved during such closes, editors of a healthy gateway could still close with 1013 `handoff timeout`. With sessions and a move every 6 s, 58 to 117 of the 150 did,
in two of three runs before the fix above and in two of four after it.

**Cause with a move.** The new owner undid the end's preemption. For up to 2 s after an attach, each replayed event made `selectBatch` call `interleaveGateways` (`internal/host/eventqueue.go`),
which moved the preempted end to the second index. The batch after a slow close has one event, so one frame ran, and then the end got another time slice.
That frame's answer let its gateway send another, which repeated the cycle. A trace of real processes showed one frame per 30 to 110 ms while over 200 waited with the handoff deadline.

**Fix with a move.** `selectBatch` interleaves only the events before the first end that has closed sockets, unless that end is first in the queue. The events of each gateway keep their order.
Editors closed in 0 of 10 runs with this fix, and in 5 of 13 without it, on a heavily loaded machine.

**Cost with a move.** A replay that arrives behind such an end is interleaved only once the end is first or preempted again, or the queue has stood for 100 ms. That delay was not measured.

**Tests.** `TestCreditDuringAStreamEndFollowsOnlyTheLoadOfSenders`, which includes an overload during an end, and `TestLongClosesOfAStreamEndDoNotThrottleOtherGateways`.
`TestReplayedFramesOvertakeAPreemptedStreamEnd` and `TestReplayAroundAPreemptedStreamEndKeepsTheOrderOfEachGateway` cover the move. They drive the host's event queue alone.

The [turn queue](../turn-queue.md) has since replaced the time slices. Their unit tests are now those of `internal/host/turnqueue`.
