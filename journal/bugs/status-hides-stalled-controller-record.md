# `status` reported no problem while no controller could write its record

**Found by** a model tester of the replicas, on real processes.

**How it showed.** The file systems of all controllers were frozen for 30 s. `status` had no problem, although the records were that old.

**Cause.** Only the result of the last write was reported, and a stalled write has none.

**Fix.** A write that has lasted 5 s counts as failed.

**Test.** `TestStalledWriteIsReported`.
