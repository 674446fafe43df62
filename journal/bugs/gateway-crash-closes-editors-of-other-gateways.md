# A gateway's crash closed the editors of the other gateways

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** A gateway with 2,500 viewers of a room was killed, and `OnClose` took 5 ms. After the gateway timeout, all four editors on another gateway closed with 1013.

**Cause.** A stream's end is one event that closes one socket per turn. It stayed first in the host's queue until its last turn, so the room answered nobody for 12 s.

**Fix.** After 25 ms of turns, an end goes behind the waiting events (`internal/host/streamend.go`). So do all other ends, because each loop of a gateway has a stream.
Yielding after every turn was rejected without a trial: a busy room would then close one socket per pass through its queue.

Between two of those turns the room is in a state that it could have had before the timeout, with some dead sockets still open. A resume, a delete or a move therefore needs no new rule.
Two orders remain. A gateway's next stream stays behind its end, because the header has one state per gateway, and a crash would otherwise forget the remaining sockets.
The sockets of a restored backup close before any other event.

**Cost.** Handlers can see some of a crashed gateway's sockets closed and others open. The closes take longer in a busy room.
If a live gateway ends its stream, its own next joins still wait for all of the closes, which then [get more time](busy-room-blocks-joins-of-a-live-gateway.md). In the tester's scenario no editor closed, and the slowest edit took 155 ms, in one run.

**Tests.** `TestClosesOfACrashedGatewayShareTimeWithOtherGateways`, which includes a resume and a move during the closes, and `TestPreemptionOfAStreamEndKeepsTheOrderOfEachGateway`.

The [turn queue](../turn-queue.md) has since replaced the time slices. Their unit tests are now those of `internal/host/turnqueue`.
