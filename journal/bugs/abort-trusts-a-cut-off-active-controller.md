# `rollout abort` trusted an active controller that was cut off

**Found by.** An independent tester, a model, on real processes.

**Symptom.** The active controller was cut off from the other nodes while the command waited. It exited 0 and said that the canary hosts had no rooms, while one had 65.

**Cause.** The status of a build omits silent hosts, and a controller stays active for up to 2 s after it last reached the system shard. The command took the missing build for an empty one.

**Fix.** The command counts the rooms of each listed host of the build, and waits while one is down. A dead host is evicted, which ends the wait, and a cut-off controller cannot commit an eviction.

**Cost.** The command exits 1 if a canary host stays down for `--timeout` without being evicted. The abort stays in effect.

**Tests.** `TestRolloutAbortFailsIfACanaryHostStaysDown`, `TestRolloutAbortSucceedsOnceASilentCanaryHostIsRemoved`.
