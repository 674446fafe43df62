# Large replies through several gateways closed sockets when their room moved

**Found by.** A model that read the code for the cause of [a similar report](eviction-during-large-replies-loses-output.md), and then traced it on real processes. It remained from [an earlier bug](concurrent-responses-close-the-rooms-sockets.md).

**Symptom.** A room moved while it sent three responses of 3 MB through a gateway with a link of 60 Mbit/s. Three faster gateways then requested nine more.
The first gateway closed its editor with `1013 lost output`, and answered two requests with 504.

**Cause.** That gateway's redirect waited behind a response on its old link, so it attached 0.26 s after the others. Meanwhile their responses displaced its waiting one from the outbox.
`sendDisplacedOutputs` could not send it, because that needs a link.

**Fix.** Until the streams of the previous owner have attached, the new owner keeps in memory the trimmed output that they need, and replays it on their attach (`internal/host/displaced.go`).
The store records each trim as before, so discarding that output is always safe, and no format or message changes. No turn waits, so a crashed gateway stalls nothing.

**Cost.** Up to twice `--max-outbox-bytes` of memory per room for 2 s, within [a limit per host](unreplayable-displaced-output-kills-host.md).
A gateway still loses its stream if it lacks more than `--max-outbox-bytes` of its own output, if the host is at that limit, or if the room moves again before it has attached.

| On real processes | Runs with a close, before | After | Slowest edit, after |
|---|---|---|---|
| Responses of 3 MB, 60 Mbit/s | 5 of 5 | 0 of 5 | 1.36 s |
| Responses of 4 MiB, 100 Mbit/s | 3 of 3 | 0 of 3 | 1.57 s |
| The slow gateway is killed before the move; the other gateways' clients | 0 of 3 | 0 of 3 | 0.47 s, and 0.40 s before |

**Tests.** `TestLargeRepliesThroughSeveralGatewaysAllArriveAfterAMove`, and the tests of `internal/host/displaced_test.go`.

**Later.** [The spill](../outbox-spill.md) replaced this mechanism, and removed those three limits.
