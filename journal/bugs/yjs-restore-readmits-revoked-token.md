# A restore or a deletion readmitted a revoked Yjs token

**Found by** a review (a model), and confirmed on real processes.

**Symptom.** A revoked token got 403. After `import --overwrite` of an earlier export it got 200, and so it did after any editor's `DELETE`.

**Cause.** A revocation was a key of the document. The broken rule: nothing but a newer token gives a revoked subject access again.

**Fix.** The runtime records a revocation outside the keys of any object, under a hash of the path and the subject. `Delete` does not reach that key.
A restore and `roomd delete` delete the key ranges on both sides of these records, and the pruner keeps their room.

The time is part of the key. With the time as the value, a restore would have had to read the room's records, or else the file's earlier time
would have replaced a later one. As it is, the restore only writes, and a reader takes the last key.

Formats 3 to 5 have revocations in the document. Its first load copies them, and they stay, because the application may have keys with the same prefix.

The first fix stopped there, with the upgrade step to load each such document once. An independent tester (a model) showed that no step suffices: an export of 0.5.0 can be imported
at any later time, and a root's `Delete` loads no child. The wrong guess was that a restore cannot recognize a document without its type. Since 0.4.0, the marker of a
document with revocations starts with a guard value. `app.DocumentScan` walks the objects of a subtree, finds that guard, and returns the records. `Delete`, `DiscardChild`,
a restore and `roomd delete` commit them together with the removal.

**Cost.** 26 bytes per revoked subject and document, for ever, since the room does not know when the subject's tokens expire. The room's ID stays too.
Deleting a subtree in a room with Yjs types reads the child names and one key of each object. A restore that replaces a room does so too, with at least one more request to its store.

**The limit.** A cluster that is restored from a backup has only the revocations of that backup. A later one is lost like any other write, and the cluster's state is the same as if it had never happened.
The only way to refuse its token is to refuse every token from before the restore. A document could do that, but each such client would get the permanent 4403,
and a token without `iat` would never work again. Replacing the signing key has that effect, when the operator chooses it.

**Tests.** `TestRevocationOutlivesTheDeletionOfItsDocument`, `TestRevocationOfAnEarlierFormatOutlivesADeletion`, `TestRestoreAndDeletionKeepRevocations`,
`TestRevocationOfAnEarlierFormatOutlivesTheDeletionOfAnUnloadedChild`, `TestRestoreAndDeletionKeepWhatOutlivesUnloadedDocuments`,
`TestPruningKeepsARoomWithARevocation`, and "a revoked token stays refused" in `yjs/test/cluster.test.js`.
