# `Delete` discards `OnClose` calls that need no migration

**Found by.** A review; an independent tester, a model, then showed it on real processes.

**How it shows.** A build cannot migrate a child that one socket's `OnClose` reads, and a handler deletes an ancestor of that socket's object. `Delete` succeeds, but the object's other sockets never get `OnClose` either. With eight such objects, no deleted object gets any: 33 of 35 calls were missing after a corrected deploy.

**Cause.** `runCloseHandlersInSubtree` in `close_event.go` records blocked closes by object, not by socket. From `maxBlockedObjects` on, that record matches every object. The broken rule: `OnClose` runs once for each accepted socket.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Record them by socket. Where a close cannot run, fail `Delete` with the migration's error, so that nothing is discarded.

**Test.** `TestDeleteRunsCloseHandlersThatNeedNoFailedMigration` is an expected failure.
