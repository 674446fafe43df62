# A backup kept an erased value of a room that was being restored

**Found by.** A model tester, on real processes.

**How it showed.** A continuous backup that had missed an erasure started during an `import` of that room. A segment kept the value for good.

**Cause.** An erasure keeps the room's state at the next snapshot. That snapshot omits a restoring room, so the state was one from before the deletion.

**Fix.** The manifest lists such rooms, and the erasure is repeated once the room has a new version. Waiting with the whole log would have delayed the erasures of other rooms, and dropping the last state would have left a restore nothing.

**Tests.** `TestErasureOfAnOmittedRoomIsRepeatedAfterItsNextVersion`.
