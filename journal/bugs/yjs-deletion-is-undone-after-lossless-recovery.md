# A connected client undid a Yjs deletion after a forced recovery

**Found by** an independent tester (a model), as a regression of [the fix for lost documents](yjs-document-created-in-lost-history-discards-copies.md).

**Symptom.** A document was created within 2 s before the surviving replica's last entry, and survived `force-recover`. After any later deletion, its clients brought the text back instead of closing with 4410.

**Cause.** The marker's time was within the margin of the lost period, so its copies counted as lost once the deletion had removed the stored marker.
The broken rule: a copy that has synced after a recovery was not lost by it.

**Fix.** A document whose marker is within a lost period gives its copies a timestamp that is extended to the period's end. That needs no write and no second marker.
A new marker also gets a time after every known period, so a host whose clock is behind no longer makes lost copies stale. The period's end has the same margin as its start.

| Rejected option | Reason |
|---|---|
| Replace the surviving marker, and adopt the old one | A read would have to write, and a restored document refuses all other markers. |
| Order markers by epoch instead of time | A turn does not know its commit's log index, and a deleted room keeps no epoch of its own to compare with. |

**Cost.** None measured.

A copy that stays offline from the recovery until after the deletion keeps the creation time. [The record of the deletion](yjs-lost-copy-undoes-a-stored-deletion.md) makes it stale.

**Tests.** `TestCopyOfADocumentThatSurvivedAForcedRecoveryIsStaleAfterADeletion`, `TestLostCopyIsAcceptedByAHostWhoseClockIsBehind`.

**Since 0.6.0.** The extended timestamp is gone. The record of the deletion suffices, and new markers have [positions](../marker-order.md), which this entry had rejected.
