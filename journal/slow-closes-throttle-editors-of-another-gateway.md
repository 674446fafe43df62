# Slow closes of one gateway's sockets throttled the editors of another

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** A gateway with 1,500 sockets of a room was cut off for 2.5 s, and `OnClose` took 20 ms. The edits of 150 editors on a healthy gateway fell from 500 to about 30 per second, and then all of them closed with 1013.
A crash of a gateway with 500 sockets and closes of 50 ms did the same in one of three runs.

**Cause.** The room's credit took the time of a [stream's end](gateway-crash-closes-editors-of-other-gateways.md) for a standing queue, although no lower rate of edits could shorten it.
Edits waited for the closes, and `interleaveIfDelayed` gave them the arrival times of the opens that waited behind the end. The duration of the close turns could also cap the credit.

**Fix.** The credit does not count the time of an end's batches, the wait of the events that cannot overtake it, or the duration of its turns (`internal/host/credit.go`).
Taking no samples during an end was rejected: a room whose streams end continuously would have no flow control, and a low credit would not recover.

**Cost.** Each batch of an end visits the room's queued events once. The room still has one credit for all gateways, so a real overload through one lowers the rate of each.

**Still open.** If the room moves during such closes, editors of a healthy gateway can close with 1013 `handoff timeout`. With sessions and a move every 6 s, 58 to 117 of the 150 did,
in two of three runs before this fix and in two of four after it.

**Cause of the open part.** The new owner undoes the end's preemption. For up to 2 s after an attach, each replayed event makes `selectBatch` call `interleaveGateways` (`internal/host/eventqueue.go`),
which moves the preempted end to the second index. The batch after a slow close has one event, so one frame runs, and then the end gets another time slice.
That frame's answer lets its gateway send another, which repeats the cycle. A trace of real processes showed one frame per 30 to 110 ms while over 200 waited with the handoff deadline.
The cycle needs a replayed event to arrive between the start of the end's last batch and that of the frame, and most traced moves did not show it.

**A fix that was tried and is not included.** `selectBatch` interleaved only the events before the first `EventStreamEnd` with `isExcludedFromCredit`, unless that end was first in the queue.
Editors closed in 0 of 10 runs with it, and in 5 of 13 without it, on a heavily loaded machine. The test below passed, as did the other tests of `internal/host` and the simulations of stream ends.
It changes the order of turns after handoffs, and the full suite did not run with it. It also leaves another gateway's replay behind such an end without interleaving, which was not measured.

**Tests.** `TestCreditDuringAStreamEndFollowsOnlyTheLoadOfSenders`, which includes an overload during an end, and `TestLongClosesOfAStreamEndDoNotThrottleOtherGateways`.
`TestReplayedFramesOvertakeAPreemptedStreamEnd` is an expected failure for the open part. It drives the host's event queue alone.
