# `erase` leaves backups and the room's ID (open)

**Found by** a model, which checked the known issues on real processes. The [manual](../../docs/commands.md) already stated it.

**Symptom.** After `delete` and `erase`, no file of the cluster has the room's values, but the stores' tables have its ID. Backups and the disks of decommissioned stores keep the values,
and Pebble's `MANIFEST` can keep the names of a few keys.

**Cause.** `erase` rewrites only the files of the cluster's stores. The ID is the key of the room's header, and of its entry in the [change index](../changed-rooms.md).

**Fix.** None was attempted.

**Test.** `TestEraseRemovesTheRoomIDFromEveryFile` is an expected failure. The other remainders have no test.
