# A small Yjs deletion got 500 in a room above its limit

**Found by.** An independent tester, a model, after [an earlier fix](yjs-cleanup-fails-in-a-full-room.md).

**Symptom.** After `MaxStorageSize` was lowered below a room's size, a deletion of 25 to 50 letters failed its turn, and got 500.

**Cause.** The document admitted the deletion because it shrinks its block, and then bisected that block. The second key and header exceeded the freed space.

**Fix.** A block is bisected only if the room has 1 KiB of free space.

**Cost.** Each deletion in a full room rewrites its whole block, of up to 32 KiB.

**Test.** `TestSmallDeletionAboveTheRoomsLimitSucceedsOrGets413`.
