# A stalled frame outlasts a move that its gateway misses

**Found by** a model, by reading the gateway against the [stricter checker](checker-accepts-long-waits.md). No random seed has shown it.

**Symptom.** An edit has waited 3 s for a confirmed owner. Its gateway then hears from no host or controller, and the room moves. The sender closes 1.1 s after the move, and the limit is 0.5 s.

**Cause.** The gateway notices the handoff only when the link breaks, or 2 s after its last confirmation.

**Open.** The gateway could close a frame that is past 2 s as soon as both paths' confirmations are 0.5 s old. That would also close the senders of every slow room on a gateway with that much delay,
who have 10 s today, so it would add closes to an overload. It was not built.

**Test.** `TestStalledEditClosesPromptlyWhenItsGatewayMissesAMove` is an expected failure, and accepts up to 2 s.
