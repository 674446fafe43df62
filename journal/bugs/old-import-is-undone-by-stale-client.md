# A stale Yjs client undid an import by an earlier release's command

**Found by** a review (a model), and shown on real processes.

**Symptom.** After a forced recovery, `import --overwrite` of 0.4.0 exited 0 in a cluster of 0.5.0. A client with a copy from before the import then synced, and undid it.

**Cause.** That command took the higher of two epochs as numbers, so the room's raised prefix hid the file's higher counter. The document saw no gap, and the command recorded no restore.
The broken rule: whoever writes a header knows the cluster's stored format. Only nodes were held to that.

**Fix.** A store lets no command of an earlier format take a room, and the link handshake refuses releases before 0.5.0 altogether. Backups and exports of 0.5.0 still work.

**Cost.** The command of 0.5.0 knows no final refusal. It times out without a change, and the store's log has the reason.

**Test.** `TestStoreRefusesARestoreByACommandOfAnEarlierFormat`.
