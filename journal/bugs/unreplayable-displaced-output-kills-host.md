# Output that could never be replayed took a host over its memory limit

**Found by.** An independent tester of moves, a model, on real processes. It was a regression of [an earlier fix](move-during-large-replies-loses-output.md), and was never released.

**Symptom.** Each of 16 rooms had sockets on two gateways. One gateway was killed, and the rooms were drained to a host with `--max-memory-bytes 384MiB`, where they broadcast frames of 1 MB.
The monitor killed that host at its memory limit in six of six such runs, with 10 to 16 rooms.

**Cause.** The new owner kept up to 16 MiB of trimmed output per room for the killed gateway. That gateway lacked more than `--max-outbox-bytes`, so it would have been refused a replay anyway.
The only limit per host was 512 MiB, whatever its memory.

**Fix.** The retention for a stream ends once the new owner's outputs for it exceed `--max-outbox-bytes` (`stopAwaitingUnreplayableStreams` in `internal/host/displaced.go`).
All rooms of a host together retain at most 1/64 of `--max-memory-bytes`, up to 128 MiB. That limit is checked before output is added.
Retained payloads are copies, because a restored one shares the buffer of its whole segment.

**Cost.** At that limit, a gateway that attaches late loses its stream, as it did before the earlier fix. A host of 256 MiB retains 4 MiB.

**Tests.** `TestLateStreamThatLacksMoreThanTheOutboxLimitLosesOutput`, `TestDisplacedOutputsAreFreedOnceTheyCannotBeReplayed` and `TestDisplacedOutputsStayWithinTheHostLimit`.

**Later.** [The spill](../outbox-spill.md) replaced this mechanism. It keeps no output in the host's memory.
