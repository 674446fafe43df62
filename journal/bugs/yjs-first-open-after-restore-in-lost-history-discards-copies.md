# A forced recovery that lost a Yjs document's first load after a restore made copies stale

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A restore completed, one store failed, and a client opened and edited the document. After `force-recover` from that store, the client closed with 4410, and its edits were missing.

**Cause.** The first load after a restore replaces the marker with a random one. The recovery lost that replacement, and the next load chose another. The broken rule: one restore begins one lifetime.

**Fix.** The new marker is a hash of the backup's marker and of the restore's record in the room's header, which has a random writer ID. Each repetition gives the same marker, and another restore of the same backup a different one.
Accepting lost markers in a restored document instead would also have accepted some copies from before the restore.

**Cost.** Each event of a restored room has its history. A restore by 697cb97 leaves no record, so its marker is still random.

**Test.** `TestForcedRecoveryThatLosesTheFirstLoadAfterARestoreKeepsCopies`.
