# `Delete` exceeds the turn size with many tagged sockets

**Found by.** An independent tester, a model.

**How it shows.** A request that called `Delete` got 500 with 5,000 sockets of 16 tags at depth 2. The turn is rolled back, so nothing is lost.

**Cause.** Each tag has an index entry in its socket's object and in each ancestor. Closing such a socket deleted 50 keys, and those writes exceeded `MaxTurnSize`, although `Delete` then removed most of their range anyway.

**Fix.** Once its turn has reached 1 MiB, `Delete` removes each index within its subtree as one range. Tags thus add almost nothing to the deletion of a root. Smaller turns still delete single keys, because each of those lets `OnClose` put 256 bytes on low disks.

**Still open.** The entries in surviving ancestors lie between those of other sockets, so each needs a write. Removing them in later turns was reasoned, not built: earlier releases take each entry for an open socket, so it needs a new stored format. An application can first close the sockets in several turns.

**Tests.** `TestDeleteDoesNotCountTheTagsOfItsSubtreeAgainstTheTurnSize`. `TestDeleteSucceedsWithManyTagsInItsAncestors` is an expected failure.
