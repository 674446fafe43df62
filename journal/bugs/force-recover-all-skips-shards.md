# `force-recover all` skipped shards right after a crash

**Found by** an independent tester of storage, a model, as a lead.

**Symptom.** The command exited 0, and some shards stayed unavailable.

**Cause.** It listed the unavailable shards once. For a moment after a crash, the status still names the lost leaders.

**Fix.** It reads the status again after each batch of recoveries, which takes at least 3 s, until no further shard is unavailable.

**Cost.** One more status request. If that fails, the command prints the recovered shards and exits 1.

**Test.** `TestForceRecoverAllIncludesShardsWhoseLostLeaderWasStillListed`.
