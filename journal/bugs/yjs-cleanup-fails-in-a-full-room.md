# `erase` failed for a Yjs document in a full room

**Found by.** An independent tester, a model, after [the fix](yjs-documents-of-a-full-room-do-not-load.md) that lets a document's marker exceed `MaxStorageSize`.

**Symptom.** After a restore or an upgrade, the cleanup alarm of a document in a full room failed, and `erase` exited 1 until the application freed space.
Tests showed two more cases. In a room exactly at its limit, a losing `Y.Map` value stayed. In one above it, a deletion that shrinks the document got 500.

**Cause.** A document rewrites a block by deleting and putting it. The limit judged that put alone, so a room above its limit refused it, even if the block had shrunk.
A cleanup also adds a few bytes: longer keys, the ranges of losing values, and the clean mark.

**Fix.** The alarm's compaction, sweep and clean mark are exempt from the limit. They only rewrite admitted content, and no block grows without free space, so the excess is bounded.
A room above its limit also accepts a put that fits in what the same turn has deleted of its own keys, if the turn does not grow the room.

The second rule alone would not admit the added bytes. Its first version counted every freed byte, including tags. No limit refuses a tag, so an `OnClose` could have grown a room with each socket.

**Cost.** A cleanup can exceed `MaxStorageSize` by a few bytes per block and per losing value. A room above its limit can still refuse a deletion with 413, while compaction is due or if the deletion is above 128 KiB.

**Tests.** `yjs/fullroom_test.go` and `TestRoomAboveItsLimitAcceptsOnlyAsMuchDataAsTheTurnDeletes`. On real processes, `erase` of a restored full room exited 1 after 74 s before the fix, and 0 after 6 s with it.
