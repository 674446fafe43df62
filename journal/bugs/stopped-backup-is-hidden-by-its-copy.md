# `erase` did not report a stopped backup whose copy was running

**Found by.** A model, in a review of the journal's limits.

**Symptom.** A continuous backup was stopped, its directory copied, and the copy started. `erase` then succeeded without a word about the original, which kept the data.

**Cause.** Both have the same reader ID, so the stores took the copy's process for a restart, which replaces its predecessor.

**Fix.** Each renewal names its directory: by its inode number, or by its bucket and key. A process replaces only those of the same directory.
A path and a host name were rejected, because both change when a container restarts.

**Cost.** A backup that was moved to another file system or key is reported as stopped for 7 days.

**Limit.** A clone of a whole disk has the same inode numbers, and a bucket of the same name at another endpoint has the same key.

**Tests.** `TestStartedCopyDoesNotReplaceAStoppedBackup`, `TestEraseReportsAStoppedBackupWhoseCopyRuns`.
