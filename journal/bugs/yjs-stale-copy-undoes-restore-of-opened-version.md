# A stale copy undid RestoreFrom if the saved version had been loaded

**Found by** a model tester, on real processes.

**Symptom.** A page loaded its stored copy after its handshake. It was not refused, and the restored text was deleted.

**Cause.** Loading the version stores the original's marker as deleted content. After the restore, that hid the placeholder of the retired marker, whose deletion is the only sign of such a copy.

**Fix.** A restore removes the stored ranges of each marker that it retires.

**Limit.** A document that 0.6.0 has restored this way keeps the deleted placeholder, and so do its current copies. Replacing it would give those 4410. Restoring the document again repairs it.

**Tests.** `TestStaleCopyThatIsLoadedLateIsRefusedAfterRestoreFrom`. `TestStaleCopyIsRefusedAfterThePreviousReleaseRestoredAnOpenedVersion` is an expected failure.
