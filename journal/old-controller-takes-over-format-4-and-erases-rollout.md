# An old controller took over a newer cluster, and erased its format and rollout

**Found by.** An independent tester of upgrades, a model, on real processes.

**Symptom.** After a late rollback, a controller of aa4d36d became active in a cluster of format 4. It rewrote the view without the format and the
rollout, so an aborted canary became a regular host. Stores of that build opened their data directories too.

**Cause.** A build that cannot read the cluster's format must refuse it. The format is a trailing field, which builds from before it skip.

**Fix.** The numbers that those builds do check now rise with format 5: the system room's record gets version 2, and the identity file version 3.
697cb97 refuses both numbers too, so they cannot rise with format 4 without breaking its rollback.

**Still open.** The tester's case passed right after that change, but fails in 3 of 3 runs at ac769ca: after the rollback and a new upgrade, the cluster has
format 0 and no rollout. The cause has not been found, and no test in this repository shows it yet.

**Cost.** None beyond format 5.

**Test.** `TestRecordVersionRisesWithTheClusterFormat`, `TestDirectoryVersionRisesWithTheClusterFormat`.
