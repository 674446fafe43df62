# A restore to a backup's start time silently lacked an erased room

**Found by.** A model tester, on real processes.

**How it showed.** `restore --at` with the time that `check-backup` prints exited 0 without the room. One millisecond later it named the room and exited 1.

**Cause.** The omission began just after the room's first version, which has exactly the time of its base.

**Fix.** It begins one nanosecond earlier.

**Tests.** `TestErasureDropsOnlyTheEarlierVersionsOfItsRooms`.
