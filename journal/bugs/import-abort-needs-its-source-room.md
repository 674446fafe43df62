# `import --abort` succeeded without an effect if its source lacked the room

**Found by.** A model tester, by reading.

**How it showed.** Without the import's `--from` or `--at`, it exited 0 with `Made 0 rooms available again`, and the room stayed unavailable.

**Cause.** An abort took its rooms from the file.

**Fix.** The abort of an import takes the room that the command names.

**Tests.** `TestAbortOfAnImportNeedsNoSourceRoom`.
