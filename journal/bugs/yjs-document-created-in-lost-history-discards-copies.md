# A Yjs document that a forced recovery lost looked deleted

**Found by** an independent tester (a model) in the area of clients.

**Symptom.** A document was first opened while one store was down, and `force-recover` then restarted the shard from that store. The clients closed with 4410, which tells them to discard the only copies.

**Cause.** The document's marker was lost with it. A deletion also leaves no marker, so the room took the client's marker for that of a deleted lifetime. The broken rule: only a deletion or a restore makes a copy stale.

**Fix.** From stored format 5 on, a marker has its creation time, as the length of a second range of collected operations. Each log entry has its leader's time, and a forced recovery
stores the period from the replica's last entry to itself. Hosts get those periods with a room. A marker from such a period, or from up to 2 s before it, is lost: the document accepts
that copy, unless it has a lifetime from before the recovery or from a restore. The client gets a new marker, so later deletions work as usual.

| Rejected option | Reason |
|---|---|
| Accept an unknown marker whenever the epoch has a recovery's prefix | Stale clients could undo every deletion in that shard, for good. |
| Put the prefix into the marker | They could still undo the deletions of all documents from before the recovery. |
| Answer with another close code in those cases | Nothing would be restored, and the clients of deleted documents would never get 4410. |
| A key that outlasts every deletion, instead of the time | No deleted room could be pruned, and past deletions have none. |
| Put the time into the marker's client ID | Ports of Yjs have 32-bit IDs, and two lifetimes in one second would share one. |

**Cost.** About 15 bytes per log entry, and 25 per copy. The result depends on the hosts' and the stores' clocks agreeing within 1 s. A client that only writes must send a state vector to a document that was lost.

That fix let an offline copy [undo a later deletion](yjs-lost-copy-undoes-a-stored-deletion.md), which has its own entry.

**Deleted and created again in the period.** The recovery brings back the earlier lifetime, and the later one's copies got 4410. A marker from the period that is over 1 s younger than
the stored one can only have been lost, so it is now accepted, and the document has both contents. Repeating the lost deletion would destroy edits that were confirmed after the recovery.

**Still open.** A marker from before format 5 has no time, so its copy equals that of a deleted document, and gets 4410.
A copy from a restore that the period lost [is accepted](yjs-post-stores-a-longer-form-of-the-marker.md).

**Tests.** `TestCopyOfADocumentThatAForcedRecoveryLostIsNotStale`, `TestCopyOfADocumentThatWasDeletedBeforeTheLostPeriodIsStale`, `TestLostCopyIsStaleAfterARestore`, `TestFenceRecordsTheLostPeriod`,
`TestCopyOfADocumentThatWasDeletedAndCreatedInTheLostPeriodIsNotStale`. `TestCurrentCopyIsNotStale` is an expected failure.

**Since 0.6.0.** Markers have [positions instead of times](../marker-order.md). A lost copy with an older marker is accepted or gets 4409, which keeps it. See `TestCopyWhoseOrderIsUnknownIsKept`.
