# A backup with a corrupt or missing segment reported itself complete

**Found by.** A review.

**How it showed.** With one changed byte, or one deleted segment, nothing could be restored, but the lag stayed below 2 s and the log said that the backup was complete.

**Cause.** Progress came from the manifest alone. A merge retried corruption like any other error, and nothing looked at the files that no merge read. The status must be what the directory can restore.

**Fix.** The backup checks every segment's size before each save, and reads all segments at its start, periodically and after a failed merge. At damage it notes the segment in the manifest and exits 1. A restart checks that segment first, so a service manager's restarts never look healthy.

A new base in the same directory would continue unattended, but would discard states that a copy of the file could bring back.

**Cost.** A scrub reads the whole directory, for 1% of the time, or more if a pass exceeds 3.6 minutes. After damage, nothing is backed up until an operator acts.

**Tests.** `TestBackupStopsIfASegmentDisappears`, `TestBackupStopsAtACorruptSegmentUntilThatIsRepaired`.
