# A small Yjs deletion got 500 in a room above its limit

**Found by.** An independent tester, a model, after [an earlier fix](yjs-cleanup-fails-in-a-full-room.md).

**Symptom.** After `MaxStorageSize` was lowered below a room's size, a deletion of 25 to 50 letters failed its turn, and got 500.

**Cause.** The document admitted the deletion because it shrinks its block, and then bisected that block. The second key and header exceeded the freed space.

**First fix.** A block was bisected only if the room had 1 KiB of free space. That missed the split of a block above 32 KiB, after which 5 of 12 deletions
got 500. It also measured the space after the turn had deleted the log, whose content it had yet to write.

**Fix.** No block below 512 KiB is split unless the room has space for the split and for the rest of the step. Each earlier fix had predicted the size of one
kind of write, so the puts of an admitted update are now also [exempt from the limit](yjs-update-that-fits-gets-4413.md): only the admission refuses.

**Cost.** Each deletion in a full room rewrites its whole block.

**Tests.** `TestSmallDeletionAboveTheRoomsLimitSucceedsOrGets413`, `TestDeletionThatShrinksASplitBlockSucceedsAboveTheLimit`.
