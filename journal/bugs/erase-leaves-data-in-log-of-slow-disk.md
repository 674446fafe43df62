# `erase` left a value in the log of a slow store

**Found by.** An independent tester of backups, a model, on real processes.

**Symptom.** With syncs of 0.5 s on one store, `erase` exited 0 and that store's log still had the deleted value.

**Cause.** Every record appended before an erasure must be in a file that the erasure deletes. A replica applies an entry before its own disk has it,
and `BeginErasure` switched files while that entry was in the open batch.

**Fix.** `BeginErasure` first waits until all earlier records are durable.

**Cost.** One more sync per store and `erase`.

**Test.** `TestErasureCoversRecordsThatAreNotDurableYet`.
