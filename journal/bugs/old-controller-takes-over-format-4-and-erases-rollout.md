# An old controller took over a newer cluster, and erased its format and rollout

**Found by.** An independent tester of upgrades, a model, on real processes.

**Symptom.** After a late rollback, a controller of aa4d36d became active in a cluster of format 4. It rewrote the view without the format and the
rollout, so an aborted canary became a regular host. Stores of that build opened their data directories too.

**Cause.** A build that cannot read the cluster's format must refuse it. The format is a trailing field, which builds from before it skip.

**First fix.** The numbers that those builds do check now rise with format 5: the system room's record gets version 2, and the identity file version 3.
697cb97 refuses both numbers too, so they cannot rise with format 4 without breaking its rollback.

**Second cause.** The old controllers then stayed standbys, but they still copied the view from the nodes, without its trailing fields and under the same version.
An upgraded controller took that truncated copy from them. At its takeover it preferred the copy to the stored view, whose version was no higher, and committed format 0.
Whether it asked a store or a controller first was a race, so the first fix passed once.

**Second fix.** A view without a format, in a cluster that is known to have format 5, is truncated. It replaces no complete view, and a controller that has one takes over with the stored view.
A new node cannot recognize its first view as truncated. It therefore requests a snapshot instead of applying the next delta, which is at the latest that of its admission.

**Limit.** In a cluster that still has format 4, a controller of aa4d36d takes over, as it does beside 697cb97.

**Cost.** None beyond format 5.

**Tests.** `TestRecordVersionRisesWithTheClusterFormat`, `TestDirectoryVersionRisesWithTheClusterFormat`, and `truncatedview_test.go` in `internal/controller`.
