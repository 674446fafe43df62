# An offline Yjs copy undid a deletion that a forced recovery had not lost

**Found by** an independent tester (a model), as a regression of [the fix for lost documents](yjs-document-created-in-lost-history-discards-copies.md).

**Symptom.** A document was created in a period that `force-recover` lost, or up to 2 s before it, and was deleted after the recovery or just before the period.
A copy that had stayed offline brought its text back. 697cb97 closed that client with 4410.

**Cause.** A deletion left no key, so the room was as the recovery had left it. The broken rule: a stored deletion wins over every copy that predates it.

**Fix.** From stored format 5 on, a room that can have a Yjs document records the time of each deletion, outside its objects' keys. A marker counts as lost only if it is over 1 s younger
than the records of its document and that one's ancestors. `roomd delete` and a restore run no code of the room, but leave their epoch, whose prefix places them before or after each recovery.
Stores do not prune a room with either record once its shard has had a forced recovery.

The first version took that prefix for the number of earlier recoveries. An import can bring any prefix, and after two recoveries the first one's lost copies then got 4410.
Each lost period now has the prefix of its fence, from which the room recomputes the prefixes that either order would have given it.

| Rejected option | Reason |
|---|---|
| Record only the deletions of documents that have met a lost copy | The first such copy can arrive after the deletion. |
| Accept lost copies for a limited time, and prune afterwards | The only copy of a document would get 4410 after that time. |
| A record per child in every shard | Rooms that create and delete children would grow, although few shards ever have a recovery. Until then, one record stands for the whole room. |

**Cost.** One 10-byte key and value in a Yjs room with a deletion. After a forced recovery, the shard keeps the header and that record of each deleted Yjs room, the header of each room
that `roomd delete` has deleted, and 26 bytes per deleted child name in a room with Yjs types. A document from the first 2 s of a lost period gets 4410 if its room had a deletion
just before, or an earlier `delete` or restore, because their order is unknown.

**Tests.** `TestStoredDeletionMakesEveryEarlierCopyStale`, `TestLostCopyThatWasOfflineIsStaleAfterADeletion`, `TestLostCopyThatFollowsADeletionIsNotStale`,
`TestDeleteCommandIsOrderedAmongRecoveriesWhateverTheEpochPrefix`, `TestLostCopyOfAChildIsStaleOnlyAfterTheDeletionOfAnAncestor`, `TestPruningKeepsTheRecordsOfDeletionsAfterAForcedRecovery`.
`TestDeletedYjsRoomIsPrunedAfterAForcedRecovery` and `TestCurrentCopyIsNotStale` show both costs of a forced recovery as expected failures.

**Since 0.6.0.** Both costs are gone. Deletions have [positions instead of times](../marker-order.md), and pruning keeps them under a hash of the room's ID. See `TestDeletedYjsRoomIsPrunedAfterAForcedRecovery` and `TestCopiesAreOrderedWhateverTheClocks`.
