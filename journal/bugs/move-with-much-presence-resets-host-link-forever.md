# A move with over 64 MiB of presence resets a host link forever

**Found by.** An independent tester, a model, which tested heavy load.

**How it shows.** One gateway holds 17,000 sockets of a room, each with 4,000 bytes of relayed presence, and the room moves. All of them close with 1013, as do sockets of other rooms. The gateway then resets its link to the new host twice per second, even after the clients have left, and no `OnClose` runs.

**Cause.** `sendAttach` in `internal/gateway/route.go` put all presence into one `Attach`, which exceeded the link's message limit and failed the shared link. The attach that would end the stream repeated those values. The broken rule: a move closes no socket of a room within the limits.

**Fix.** An `Attach` carries 256 KiB of presence. The rest follows like relayed values, as fast as the link takes it.
The host had the same mistake: it sent a new stream all values at once, and a link fails at a backlog of 256 MiB. It now continues when the link has drained.

**Cost.** After a move, the remaining values reach a new gateway's sockets later.

**Tests.** `TestMoveWithPresenceAboveTheLinkMessageLimitClosesNoSocket` and `TestMoveOffersThePresenceOfHandlersThatExceedsAnAttach` in `internal/gateway`, and `TestNewStreamGetsLargePresenceAtTheRateOfItsLink` in `internal/host`.
