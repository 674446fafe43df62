# After a live gateway ended its stream, other gateways' edits kept its joins failing

**Found by.** An independent tester of flow control, a model, on real processes. The [preemption of a stream's end](gateway-crash-closes-editors-of-other-gateways.md) had caused it.

**Symptom.** A host paused for 3 s, so a gateway closed its 1,000 viewers, whose `OnClose` took 5 ms. Editors on another gateway used 64% of the room's time.
A join through the first gateway got 1013 four times, and succeeded after 21 to 27 s instead of 6.5 s.

**Cause.** The end got 25 ms per pass through the queue, also while joins that cannot overtake it waited behind it.

**Fix.** While an open or a request of its own gateway waits behind it, an end runs for up to 500 ms, or until an event that can overtake it has waited that long.
Each end gets such slices for at most 8 s. The host does not see the frames that wait at other gateways: without that limit, simulated editors that did not wait for replies fell 8.5 s behind
during 15 s of closes, against 4.75 s without any extension. With a limit of 6.7 s, the tester's first join still failed.

The [turn queue](../turn-queue.md) has replaced the time slices. Such an end now gets three quarters of the room's time, for the same 8 s.

**Cost.** The tester's first join succeeded after 7.8 to 8.1 s, and the slowest edit took 0.67 s instead of 0.2 s, in three runs. Closes that need more than about 7 s still make the first joins fail with 1013.

**Tests.** `TestJoinBehindAStreamEndSucceedsInABusyRoom`, `TestJoinsBehindALongStreamEndCloseNoEditorOfAnotherGateway` and `TestStreamEndGetsMoreTimeWhileAClientWaitsBehindIt`.
`TestJoinBehindALongStreamEndSucceeds` is expected to fail.
