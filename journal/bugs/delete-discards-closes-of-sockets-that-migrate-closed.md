# `Delete` discarded unrelated `OnClose` calls of sockets that `Migrate` had closed

**Found by.** An independent tester of [the fix for unrelated close handlers](delete-discards-unrelated-close-handlers.md), a model, on real
processes.

**Symptom.** A parent's `Migrate` closed 30 sockets, of which 20 needed a child that could not be migrated. `Delete` of an ancestor ran none of the
other 10 `OnClose` calls.

**Cause.** The failure of such a handler is wrapped as a failure of the migration that closed its socket. The wrapper did not say that the cause was a
rejected migration, so each attempt revealed one socket, until `Delete` gave up on the object.

**Fix.** The wrapper keeps that mark if `Migrate` has already returned.

**Test.** `TestDeleteRunsUnrelatedCloseHandlersOfSocketsThatMigrateClosed`.

**Superseded.** [`Delete` no longer discards any call](../migration-turns.md), so this mechanism is gone. The scenarios of its tests are in `internal/apitest/migration_delete_test.go`, which now requires every call.
