# `check-stop` counted a store with a corrupt database

**Found by** a model tester of the replicas, on real processes.

**How it showed.** In a rolling restart, a store found a corrupt block of headers. `check-stop` of the next store exited 0. The first command for a room of that block then ended the corrupt replica, and the shard had no quorum.

**Cause.** A store that keeps a corrupt database still votes, so it counted as ready. But it can lose a replica at any entry, and cannot be repaired without both peers.

**Fix.** Such a store is not ready while it is one of at least three voters of a shard. `/readyz`, `--safe-shutdown` and `check-stop` all follow from that. The controller also tests the corruption itself, for stores of earlier releases.

**Tests.** `TestStopDoesNotCountOnAVoterWithCorruptState`, and a case in `storeadmin_test.go` of `internal/controller`.
