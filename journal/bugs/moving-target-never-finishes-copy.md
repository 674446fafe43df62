# A copy never finished if its target moved more often than it took

**Found by.** A model, while designing copies.

**How it showed.** In the simulator, a room that an operator kept moving never got the result of its `RestoreFrom`.

**Cause.** Each move discards the snapshot, and the next attempt starts from the first part.

**Fix.** A planned move waits for an incoming copy, and no copy starts in a room that is leaving. Resuming instead would need a snapshot that outlives its link, and the selector's state in the room.

**Cost.** A drain waits for copies, for up to `--task-drain-timeout`, and `move` for one copy. A crash still restarts a copy.

**Tests.** `TestCopyFinishesAlthoughItsTargetIsOrderedToMoveWithoutPause`.
