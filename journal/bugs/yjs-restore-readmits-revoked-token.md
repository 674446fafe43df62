# A restore or a deletion readmitted a revoked Yjs token

**Found by** a review (a model), and confirmed on real processes.

**Symptom.** A revoked token got 403. After `import --overwrite` of an earlier export it got 200, and so it did after any editor's `DELETE`.

**Cause.** A revocation was a key of the document. The broken rule: nothing but a newer token gives a revoked subject access again.

**Fix.** The runtime records a revocation outside the keys of any object, under a hash of the path and the subject. `Delete` does not reach that key.
A restore and `roomd delete` delete the key ranges on both sides of these records, and the pruner keeps their room.

The time is part of the key. With the time as the value, a restore would have had to read the room's records, or else the file's earlier time
would have replaced a later one. As it is, the restore only writes, and a reader takes the last key.

Formats 3 to 5 have revocations in the document. Its first load copies them, and they stay, because the application may have keys with the same prefix.
A restore does not search for them: it knows no room's type, and would have to read every room that it replaces. The upgrade step is therefore to load such a document once.

**Cost.** 26 bytes per revoked subject and document, for ever, since the room does not know when the subject's tokens expire. The room's ID stays too.
A cluster that is restored from a backup has only the revocations of that backup.

**Tests.** `TestRevocationOutlivesTheDeletionOfItsDocument`, `TestRevocationOfAnEarlierFormatOutlivesADeletion`, `TestRestoreAndDeletionKeepRevocations`,
`TestPruningKeepsARoomWithARevocation`, and "a revoked token stays refused" in `yjs/test/cluster.test.js`.
