# `changes --follow` retried forever after its cluster was replaced

**Found by.** A review.

**How it showed.** The cluster was rebuilt from a backup under a running feed, which reported neither an expiry nor any new room.

**Cause.** The client discarded a status with another cluster ID, and compared IDs only at its start. A retry must end once it cannot succeed.

**Fix.** A read that fails while the controllers name another cluster now counts as an expired cursor. A continuous backup had the same fault, and exits 1.

**Cost.** None.

**Tests.** `TestFeedAndBackupStopIfTheClusterIsReplaced`.
