# The Yjs documents of a full room could not be read or deleted

**Found by.** An independent tester of Yjs fixes, a model, on real processes.

**Symptom.** An application filled a room to `MaxStorageSize`. After a restore, or once the stored format had become 5, its Yjs children answered
`GET` and `DELETE` with 500, and closed providers with 1011.

**Cause.** A document's first load after either event writes its marker, or its [root tag](yjs-children-of-two-root-types-share-a-marker.md). Those
writes were exempt from low disks, but not from the room's limit. Reads and deletions must work in a full room.

**Fix.** The same writes are exempt from both.

That fix left the room above its limit, where [its cleanup failed](yjs-cleanup-fails-in-a-full-room.md).

**Cost.** A room can exceed `MaxStorageSize` by about 150 bytes per document and restore.

**Test.** `TestDocumentOfAFullRoomLoadsAfterAnUpgradeOrARestore`.
