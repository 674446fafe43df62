# `restore` discarded the pending messages of rooms that it did not restore

**Found by.** A model tester, on real processes.

**How it showed.** During a `restore` of one room into a serving cluster, 3 to 11 of about 1,000 messages between other rooms never ran, and were reported with `ErrMessageUnconfirmed`.

**Cause.** The restore gave a clock epoch to each room that its file lacks, and a host took any step above 65,536 epochs for a rewind. An aborted restore had the same effect, and deferred tasks had the same rule.

**Fix.** Each rewind is [recorded](../epochs.md#recording-a-rewind), and `RoomHistory.WasRewoundSince` answers for messages and tasks alike. A restore also [no longer raises other rooms](interrupted-restore-leaves-listeners-on-old-owner.md).

**Cost.** About 20 bytes in the header of each room of a shard that has had a forced recovery.

**Tests.** `TestOnlyARecordedRewindPutsStoredWorkInDoubt`, `TestTaskOfARoomThatIsAboutToMoveStartsOnce`.
