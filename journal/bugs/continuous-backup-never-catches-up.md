# A continuous backup never caught up, and fell behind at each leader change

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** After 33 s of downtime, a backup whose active rooms took 45 s to copy copied them again and again. Its lag stayed above 60 s with under 1 KiB/s of edits. The copy after a leader change was already known from reading.

**Cause.** The history from which a store builds deltas expired 30 s after an export opened, while the backup was still reading it or waiting for a slot. Only the leader had one, and a second backup trimmed what the first still needed. The history must last for as long as a live backup needs it.

**Fix.** Each backup renews a lease on every replica once per second, with its saved position, apart from its exports. A replica retains the commits after its lowest lease. One that has just started or received a snapshot retains them for 5 s without a lease. Past 64 MiB, a store gives up incomplete histories first, and those of the shards that it leads last. Copies of whole rooms share the one slot of a base, so other shards' deltas continue.

A shard still falls back to whole rooms if its store logs more than 64 MiB for it during one export.

**Cost.** While a backup runs, followers also retain a few seconds of commits, within the same 64 MiB. `ExportRequest` has two trailing fields.

**Tests.** `TestLeaseRetainsTheHistoryOfASlowBackupBesideAFastOne`, `TestNewLeaderExportsADelta`, `TestHistoryOfAFollowerDoesNotDisplaceThatOfALeader`, `TestBackupRenewsTheLeaseOfItsSavedPosition`, `TestOnlyOneExportOfAStoreCopiesLargeRooms`.
