# A move with over 64 MiB of presence resets a host link forever

**Found by.** An independent tester, a model, which tested heavy load.

**How it shows.** One gateway holds 17,000 sockets of a room, each with 4,000 bytes of relayed presence, and the room moves. All of them close with 1013, as do sockets of other rooms. The gateway then resets its link to the new host twice per second, even after the clients have left, and no `OnClose` runs.

**Cause.** `sendAttach` in `internal/gateway/route.go` puts all presence into one `Attach`, which exceeds the link's message limit and fails the shared link. The attach that would end the stream repeats those values. The broken rule: a move closes no socket of a room within the limits.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Bound the presence in an `Attach`, and send the remainder in chunks, as the other presence paths do.

**Test.** `TestMoveWithPresenceAboveTheLinkMessageLimitClosesNoSocket` is an expected failure.
