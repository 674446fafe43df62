# Concurrent responses closed all sockets of their room

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** On a link of 200 Mbit/s, ten GETs with responses of 3 MiB closed the room's editors with `1013 lost output`. So did one socket's 500 queries with replies of 120 KiB.

**Cause.** Turns stopped only for uncommitted bytes, and the gateway's windows count input. Committed output that a congested link had not taken thus overflowed the outbox, which ends the stream.

**Fix.** A stream whose link is congested, and which lacks over an eighth of the outbox's limit, has its events suspended (`internal/host/suspension.go`). Other streams' events overtake them.
The suspension lasts until all output is sent, because no watermark leaves before that. Its gateway can recall the suspended events, so that its editors overtake the fast sender.
The wait does not count toward the credit, which all gateways share. Stopping the whole room was rejected, because one paused gateway would then stall all others.

That alone failed a test with three gateways: one's waiting reply was trimmed because the replies to the others followed it. Before such a trim, the host now gives the congested link
that output, provided that the link's backlog and all that its gateway lacks are within the limit (`sendDisplacedOutputs`). A gateway that is behind on broadcasts exceeds that, and loses its stream as before.

**Cost.** The edits of a suspended gateway reach other gateways later. In the second case a link's backlog can reach `--max-outbox-bytes`, which delays its other rooms.
Replies that need over 10 s on the link still expire their sender: at 30 Mbit/s the socket with 500 queries closed, and no other.
A gateway that was not attached [lost output in a move](move-during-large-replies-loses-output.md), and [still can if its host is evicted](eviction-during-large-replies-loses-output.md).

| On real processes, at 200 Mbit/s, two runs each | Closes | Slowest edit on the same gateway | On another |
|---|---|---|---|
| Ten GETs of 3 MiB | None | 1.35 s | Not run |
| 500 queries of 120 KiB | None | 0.57 s | 0.14 s |

**Tests.** `TestLargeRepliesOnASlowLinkAllArrive`, `TestLargeRepliesThroughSeveralGatewaysAllArrive` and the other tests of `internal/host/suspension_test.go`.
