# A viewer's queued SyncStep2 confirmed its ignored edits

**Found by** a model tester, by reading.

**Cause.** Only an editor got the challenge that tells a queued `SyncStep2` from the answer. A viewer's empty one was acknowledged, so its count reached 0.

**Fix.** Viewers get the challenge too.

**Test.** `TestQueuedSyncStep2OfAViewerDoesNotConfirmItsIgnoredEdits`.
