# A restore into a new cluster can lower an epoch

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** A room was rolled back to a backup, and a client saw epoch 1,000,006. The same backup in a new cluster gave 1,000,003.

**Cause.** A restore adds a constant to the file's epoch, and an earlier restore has used that up. No client may see an epoch decrease.

**Fix.** None; the bug is open. Neither the file nor an empty cluster records the earlier restore, so only a clock or the operator could order the two. An epoch derived from the time does not fit, because task IDs stay below 2^53 only for 2^25 epochs. Raising the epoch's prefix in a new cluster would cover a rollback, but not one file restored into two successive clusters. Neither was built.

**Cost.** None.

**Tests.** `TestRestoreIntoANewClusterExceedsTheEpochOfAnEarlierRestore`, an expected failure.
