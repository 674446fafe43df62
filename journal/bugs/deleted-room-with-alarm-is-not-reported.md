# A deleted room with an alarm was neither reported as deleted nor pruned

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** A room set an alarm for a year later and deleted itself. `changes` printed `"deleted":false`, and the room was not pruned.

**Cause.** `Delete` left the timers of its subtree, to be ignored when they fell due. Stores take a timer for content. A room without objects must store nothing but the records of visits.

**Fix.** A `Delete` that leaves the room without children removes every alarm's timer except that of a surviving root. Until then the room has content anyway, so other deletions still scan no timers.

**Cost.** That deletion reads the room's timers, [in several turns](delete-reads-all-timers.md) if there are many. Rooms that an earlier release deleted keep theirs until they fall due, or until `roomd delete`.

**Tests.** `TestAlarmsOfDeletedObjectsDoNotKeepARoomFromBeingEmpty`.
