# A low disk was taken for a corrupt database

**Found by** an independent tester of storage, a model, on real processes. It was a regression of [keeping corrupt databases](restart-before-force-recover-discards-last-replica.md).

**Symptom.** With three low disks, a corrupt store kept its leaderships, as few as 48 of 600 rooms were readable, and `status` did not mention the corruption. With one low disk on a store with a lower ID, the corrupt store was never repaired.

**Cause.** Peers inferred corruption from the heartbeat's `CanLead`, which a low disk, a stalled one, an unlisted address and a shutdown also clear. `status` listed one problem per store, and the disk came first.

**Fix.** The heartbeat states the facts separately, and `status` lists corruption in addition to any other problem.

| The peer | Takes a corrupt store's leaderships | Counts for its repair |
|---|---|---|
| Has a low disk | Yes | Yes |
| Has an unlisted address | No | Yes |
| Needs [1 to 4 s for a sync](slow-peer-blocks-repair-of-damaged-store.md) | No | Yes |
| Needs longer, has an exhausted disk, or pauses appends | No | No |
| Is shutting down | No | No |

**Cost.** The heartbeat has three more bytes, which earlier releases ignore. A peer of an earlier release counts only while it sets `CanLead`. A corrupt store whose own disk is low renames its database, and then [waits for space](corrupt-store-over-half-full-never-repairs.md).

**Tests.** `TestCorruptStoreReliesOnlyOnPeersThatAcceptEntries`, `TestPeerWithALowDiskAndALowerIDCountsTowardRedundancy` and `TestStatusNamesTheCorruptionOfAStoreWithAFullDisk`.
