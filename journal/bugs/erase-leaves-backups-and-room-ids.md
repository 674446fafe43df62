# `erase` left backups and the room's ID

**Found by** a model, which checked the known issues on real processes.

**Symptom.** After `delete` and `erase`, no file of the cluster has the room's values, but the stores' tables have its ID. Backups and the disks of decommissioned stores keep the values,
and Pebble's `MANIFEST` can keep the names of a few keys.

**Cause.** `erase` rewrites only the files of the cluster's stores. The ID is the key of the room's header, and of its entry in the [change index](../changed-rooms.md).

**Fix.** `erase` prunes an empty room, expires its entry in the change index, makes Pebble replace its `MANIFEST`, and has continuous backups rewrite the room.
`decommission` has the store delete its tables and its log. The [design](../erasure.md) has the options and the cost.

**Tests.** `TestEraseRemovesTheRoomIDFromEveryFile`, `TestEraseReachesContinuousBackups`, `TestDecommissionedStoreHasDeletedItsData` and `TestErasureLeavesNoNameOfADeletedKeyInADatabaseWithManyTables`.
