# Two old disks lost the writes that the controllers had not recorded yet

**Found by** a model's review of the manual's limits, and reproduced in virtual time.

**How it showed.** Stores A and B acknowledge a write just before a power loss, and return from old images. C has every commit that the controllers recorded, but not that write. The shard resumed without it.
That is the usual case under load, because a record lags by a second, and a deferred follower by 50 ms.

**Cause.** The recovery asked only whether the best log reaches the recorded commit. It did not use the fact that two logs were far behind.

| Option (the first three reasoned, not built) | Verdict |
|---|---|
| Record a missing voter before acknowledging without it | No fix. A leader cannot tell a stopped follower from one whose answer is in flight, so every commit would wait for all three replicas or for the controllers |
| Wait if fewer than a quorum have the recorded commit | One old disk beside a deferred follower looks the same, and must resume |
| Record each store's position in its log | It is not monotonic across an old or an empty disk, so it needs a protocol for replacing it |
| **Record a commit that every replica had** | Chosen. It only rises, like the other commits |

**Fix.** A voter that lacks such a commit has lost an unknown number of entries, unless shared memory knows its log's end. The shard waits unless the other intact voters intersect every quorum.

**Cost.** Two old disks, or an old one beside a damaged one, now need a current disk or `force-recover`, even if the third replica happens to have everything. Leaders report one more position per shard.

**What remains.** Images that lack nothing of a shard but its last second of writes equal the disks of a power loss at the start of that second, so [no design](../controller-record.md#what-cannot-be-had) can tell them apart by that shard's log.
For a shard that was idle until then, they can be of any age. Its busier neighbors on the same disks do wait, so the operator learns of the old disks.

**Test.** `TestTwoOldDisksWaitAlthoughTheThirdHasEveryRecordedCommit`.
