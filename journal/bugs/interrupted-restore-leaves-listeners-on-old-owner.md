# An interrupted `restore` left sockets of other rooms on a replaced owner

**Found by.** A model tester, on real processes.

**How it showed.** After Ctrl-C and a successful repetition, 42 to 154 of 1,500 listening sockets, in rooms that the file lacked, neither got a broadcast nor closed.

**Cause.** The restore raised the epoch of each such room, and only then told its owner. Nothing recorded that owner, so no repetition could tell it.

**Fix.** A restore no longer touches those rooms. It raised them only for [a room that was opened in a new cluster first](room-opened-before-a-restore-repeats-task-ids.md), and a new cluster now [starts at a clock epoch](../epochs.md#the-first-epoch-of-a-cluster).

**Cost.** The cluster that replaces a lost one must be initialized after that loss, and with format 7. Otherwise a room that is opened before the restore, and that the backup lacks, can repeat task IDs.

**Tests.** `TestRestoreLeavesAnExistingRoomThatTheFileLacksUnchanged`.
