# A Yjs document that a forced recovery lost looks deleted

**This bug is open.**

**Found by** an independent tester (a model) in the area of clients.

**Symptom.** A document was first opened while one store was down, and `force-recover` then restarted the shard from that store. The clients closed with 4410, which tells them to discard the only copies.

**Cause.** The document's marker was lost with it. A deletion also leaves no marker, so the room takes the client's marker for that of a deleted lifetime. The broken rule: only a deletion or a restore makes a copy stale.

**Options.** None was implemented.

- Accepting an unknown marker whenever the epoch has a recovery's prefix would let stale clients undo every deletion in that shard, for good.
- Putting the prefix into the marker would limit that to the documents that were created before the recovery, but would still undo their deletions.
- A key that outlasts a deletion would keep deleted rooms from being pruned, and past deletions have none.
- A marker with its creation time could be compared with the time of the recovered replica's last commit. That needs a new marker format, and a record of each recovery that a room can read.

**Test.** `TestCopyOfADocumentThatAForcedRecoveryLostIsNotStale` is marked as an expected failure.
