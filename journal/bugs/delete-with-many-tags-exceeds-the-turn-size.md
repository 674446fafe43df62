# `Delete` exceeded the turn size with many tagged sockets

**Found by.** An independent tester, a model.

**How it shows.** A request that called `Delete` got 500 with 5,000 sockets of 16 tags at depth 2. The turn is rolled back, so nothing is lost.

**Cause.** Each tag has an index entry in its socket's object and in each ancestor. Closing such a socket deleted 50 keys, and those writes exceeded `MaxTurnSize`, although `Delete` then removed most of their range anyway.

**Fix.** Once its turn has reached 1 MiB, `Delete` removes each index within its subtree as one range. Tags thus add almost nothing to the deletion of a root. Smaller turns still delete single keys, because each of those lets `OnClose` put 256 bytes on low disks.

The entries in surviving ancestors lie between those of other sockets. If one write for each would take the turn above 1 MiB, `Delete` reads them and removes
each run of 16 or more adjacent ones as a range. At first it did so only above the turn size, so the single deletions could leave no room for `OnClose`. On low disks it still keeps them while they fit. No stored format changes.

**Attempt, reverted.** `Delete` left those entries, and a timer deleted them in later turns. An independent tester, a model, found three faults on real processes. `erase` succeeded while
the entries, whose keys contain the tags, were still stored. On low disks, `OnClose` lost the allowance of the omitted deletions. And 697cb97 imported an export with such entries, and then panicked in `ListSockets`.
Only a version in the header makes it refuse a backup, and that is written before the rooms are read.

**Cost.** Such a `Delete` reads the index entries that it removes.

**Still open.** `Delete` still fails without effect if the entries of surviving sockets split the runs too often. A turn for each migration does not help: these writes are the handler's own, and must be atomic with it.

**Tests.** `TestDeleteSucceedsWithManyTagsInItsAncestors` and `TestDeleteOfManyTagsKeepsItsPutAllowanceOnFullStorage` fail with the timer. `TestDeleteDoesNotCountTheTagsOfItsSubtreeAgainstTheTurnSize`
covers the subtree. `TestDeleteSucceedsIfItsTagsAlternateWithThoseOfOtherSockets` is an expected failure. `TestDeleteSucceedsWithManyTagsIfItsCloseHandlersWriteMuch` fails with the first threshold.
