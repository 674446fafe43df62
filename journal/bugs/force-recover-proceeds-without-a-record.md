# `force-recover` proceeded although a controller could not record it

**Found by** a model tester of the replicas, by reading, and reproduced in the simulator.

**How it showed.** With a controller's disk full, the command succeeded. With `--stopped-controllers`, no disk might then know of the recovery, and a later `confirm-disks` could restart the excluded replicas.

**Cause.** A controller with a failing disk must still answer restarted stores, and the source of a recovery took that answer as the confirmation of the record.

**Fix.** The answer says that the record is failing. Such a controller does not count, and the command refuses before its decision if that is already known.

The same tester saw `status` advise a repetition of `force-recover` for an image from before a completed recovery. It now says so only if no peer has reported a replica of that recovery.

**Tests.** `TestForcedRecoveryNeedsTheDiskOfEveryRunningController` and `TestImageFromBeforeACompletedRecoveryDoesNotAskForAnother`.
