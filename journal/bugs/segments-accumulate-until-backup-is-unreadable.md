# A continuous backup collected more segments than a reader can open

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** With 2,048 busy shards, `check-backup` ran out of file descriptors while the lag was below 5 s.

**Cause.** A pause after each merge limited merges to 512 segments per second, and nothing limited the snapshots. The status must be what the backup can restore.

**Fix.** A full merge is followed by the next at once. Snapshots wait while 2,048 segments await a merge, so an overload shows as lag. Readers load segments below 64 KiB into memory, so that a directory which already has too many needs no descriptors for them.

**Cost.** The lag rises if merges fail or cannot keep up. A reader holds the small segments in memory.

**Tests.** `TestMergesDoNotPauseWhileSegmentsWait`, `TestSnapshotWaitsForTheMergeBacklog`, `TestArchiveNeedsNoFileDescriptorForASmallSegment`.
