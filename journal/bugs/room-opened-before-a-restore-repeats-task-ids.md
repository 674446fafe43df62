# A room that was opened before a restore kept repeating task IDs

**Found by** an independent tester (a model), on real processes.

**Symptom.** A client opened a room in a new cluster before `restore`, and the backup lacked that room. It stayed at epoch 1, below the lost cluster's epochs and task IDs.

**Cause.** The restore raised only the tombstones, which cover the rooms that do not exist.

**Fix.** It also lists the rooms with a counted epoch, and gives a clock epoch to those that the file lacks. One command does that, so an interruption leaves no room unavailable.
Raising the epoch at the next acquisition was rejected, because a busy room can keep its owner for weeks.

**Cost.** A file does not name its cluster. The first restore into a running cluster therefore restarts its newer rooms too, which interrupts their tasks. The command holds the listed IDs in memory.
The IDs that the room issues before the restore still repeat, because the new cluster knows nothing of the lost one until then.

Release 0.7.0 [replaced this fix](interrupted-restore-leaves-listeners-on-old-owner.md).

**Tests.** `TestNewClusterContinuesAboveTheEpochsAndTaskIDsOfALostOne`, and `TestRestoreAdvancesEpochsAndEndsStreamsAndSessions` for its sockets.
