# Four smaller faults around copies

**Found by.** A model tester, mostly by reading.

**How it showed.** `CopyTo` succeeded into a deleted room that still had a task or a pending message. `keys` and `erase` read only the installed part of a copy. A revert failed while its room staged a copy in place. Targets in a blocked shard kept all of a host's slots for copies.

**Cause.** The check for a used room ended at a missing root. The decoder of keys and the revert did not know of copies. A copy had no timeout while its part waited for a commit.

**Fix.** The check continues, the decoder returns an error during an installation, a revert discards the staged keys, and a copy ends while its target's shard is overdue.

**Tests.** `TestDeletedRoomWithATaskOrAPendingMessageIsInUse`, `TestKeysOfARoomThatInstallsACopyAreNotDecoded`, `TestRevertDiscardsACopyThatIsStagedInPlace`. The timeout was found by reading, and has no test.
