# A rollout's abort missed a restored room with the higher schema

**Found by.** A model tester, on real processes.

**How it showed.** After an `import` of such a room, or an `import --abort` that returned it to that schema, `rollout abort` succeeded, and no regular host could read the room.

**Cause.** The rollout counts rooms that have an owner, and a restore released its rooms without one.

**Fix.** Every release of a restore or an abort gives such a room to `RolloutOwner`, as a host does. The status has the regular hosts' schemas for that.

**Tests.** `TestRolloutTracksARestoredOrAbortedRoomWithItsSchema`.
