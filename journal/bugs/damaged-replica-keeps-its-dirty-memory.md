# No checkpoint freed the memory of a replica that replication had stopped

**Found by** a model tester of the replicas, by reading.

**How it would show.** A diverged or rolled-back replica kept its changes in memory. Above `--checkpoint-bytes`, the store would checkpoint without a break, and at three times that, hold all large commits.

**Cause.** Checkpoints omitted every damaged replica, although only one with corrupt state has discarded its changes.

**Fix.** They include a damaged replica whose applied state is intact. Its applied entries are committed.

**Test.** `TestCheckpointStoresWhatADivergedReplicaHasApplied`.
