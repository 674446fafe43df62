# A room that deleted itself after a message was not reported as deleted

**Found by.** A model tester, on real processes.

**How it showed.** For about 2 minutes, `changes` had `"deleted":false` and `list` had the room.

**Cause.** Both asked whether the room could be pruned, which receipts, pending messages and tasks prevent.

**Fix.** They have their own predicate, `app.IsBookkeepingKey`. `erase` still cannot remove the ID while a receipt is needed, and says when to repeat it.

**Tests.** `TestListOmitsARoomThatHasDeletedItsRoot`.
