# `Delete` exceeded the turn size with many tagged sockets

**Found by.** An independent tester, a model.

**How it shows.** A request that called `Delete` got 500 with 5,000 sockets of 16 tags at depth 2. The turn is rolled back, so nothing is lost.

**Cause.** Each tag has an index entry in its socket's object and in each ancestor. Closing such a socket deleted 50 keys, and those writes exceeded `MaxTurnSize`, although `Delete` then removed most of their range anyway.

**Fix.** Once its turn has reached 1 MiB, `Delete` removes each index within its subtree as one range. Tags thus add almost nothing to the deletion of a root. Smaller turns still delete single keys, because each of those lets `OnClose` put 256 bytes on low disks.

The entries in surviving ancestors lie between those of other sockets, so each needs a write. With stored format 5, such a `Delete` leaves them, and a timer
deletes them in turns that read 2,000 entries each. `ListSockets` skips an entry whose socket has no record. Earlier releases take each entry for an open socket,
so a cluster with an earlier format still deletes them at once.

**Cost.** The sweep reads the whole tag index of each surviving ancestor. Until it ends, the entries count as storage, and a backup contains them. An earlier release that restores
such a backup fails the turns that use those entries.

**Tests.** `TestDeleteSucceedsWithManyTagsInItsAncestors`, `TestDeleteDoesNotCountTheTagsOfItsSubtreeAgainstTheTurnSize` and `TestDeleteLeavesNoIndexEntriesInAnEarlierFormat`.
