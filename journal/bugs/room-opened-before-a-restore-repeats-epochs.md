# A new cluster repeated a lost one's epochs and task IDs until its restore

**Found by.** A model reviewer, from a caveat in the documentation.

**How it showed.** A room that a client opened between `init` and `restore` started at epoch 1, so its tasks had idempotency keys that the lost cluster had used.

**Cause.** Only the restore read a clock.

**Fix.** `init` [chooses a clock epoch](../epochs.md#the-first-epoch-of-a-cluster), at which every room of the cluster starts.

**Cost.** Every epoch and task ID of a new cluster has 16 digits, and an epoch takes 8 bytes in a message instead of 1 to 3. In the simulator, the log entry of a join grew from 261 to 268 bytes. Stored format 7.

**Tests.** `TestNewClusterContinuesAboveTheEpochsAndTaskIDsOfALostOne`.
