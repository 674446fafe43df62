# Messages of restored rooms created other rooms before their restore

**Found by.** A model tester, on real processes.

**How it showed.** In the documented recovery of a lost cluster, `restore` skipped 9 of 10 workspaces, which then served empty. With `--overwrite`, it replaced them after they had confirmed messages.

**Cause.** Each room ran as soon as it was written. Its close events and alarms sent messages, which create their receiver.

**Fix.** The view [records an unfinished restore](../backups.md#messages-during-a-restore), and the rooms that it has written offer no message until it ends. They delete no receipt either.

**Cost.** `restore` needs an active controller, and an interrupted one must be repeated or aborted. Stored format 7.

**Tests.** `TestMessageOfARestoredRoomWaitsUntilTheRestoreEnds`.
