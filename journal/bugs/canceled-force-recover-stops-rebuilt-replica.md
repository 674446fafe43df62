# A canceled `force-recover` stopped a replica that came from a snapshot

**Found by** a model tester of the replicas, on real processes.

**How it showed.** The command ended before its decision. Its source, which had been rebuilt from snapshots and had not restarted since, then waited for an answer from itself, and `confirm-disks` did not help.

**Cause.** A replica that a snapshot creates needs no recovery, and its state of recovery was left zero. A cancellation restarts only a replica whose recovery is complete.

**Fix.** Such a replica begins with a complete recovery.

**Test.** `TestReplicaFromASnapshotResumesAfterACanceledRecovery`.
