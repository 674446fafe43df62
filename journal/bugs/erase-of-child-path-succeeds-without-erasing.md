# `erase` accepted a child's path

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** `erase kv/room/chat` exited 0, and the child's value stayed on three stores. `import` created rooms that no URL reaches.

**Cause.** The commands accepted more IDs than a gateway does, and a missing room passes for a pruned one.

**Fix.** `erase`, `import`, `isolate` and `move` check the ID with the gateway's parser, and exit 2. A room that an earlier import stored under such an ID can still be exported, deleted and erased, and its backups open.

**Cost.** None.

**Tests.** `TestEraseAndImportRefuseAnIDThatNoClientCanName`.
