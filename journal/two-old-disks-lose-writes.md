# Two old disks lost writes although their age was evident

**Found by** a review. An independent tester, a model, showed it on real processes in the area of storage.

**How it showed.** Two stores acknowledged a write while the third was down, and then restarted from earlier images on the same boot. The shard resumed without the write.

**Cause.** Shared memory showed on both machines that the log was not the last one, but that only withheld a proof. Three answers then completed the recovery,
which assumes that only one of them is from an old disk. The rule is that a recovery must not complete against evidence of a loss.

## Fix

- **Shared memory has the end of each replica's synced log.** A replica whose disk ends earlier logs that, so that a reboot does not hide it, and tells its peers.
  A recovery waits if the best log lacks such entries, and the voters that had them, are damaged or are silent could have been a quorum.
- **Controllers remember the highest commit that any store has reported**, and tell each recovering replica. No recovery completes below it.
  That covers images that are restored with a reboot, as long as one controller keeps running.

Both also protect a shard with one replica. The wait ends when a current disk returns, or with `force-recover`.

Marking every store with another log as damaged was simpler. It would need an operator even if the third replica has everything.
The first version compared only the ends of the logs, and `TestTwoDisksRestoredOnTheSameBootWaitForTheThird` then waited for the empty entry of an election.
Trailing empty entries no longer count.

## What stays open

Let both stores reboot, and all controllers and hosts restart. Every disk and memory can then be the same as after a power loss at the moment of the images, because the third store
has been down since. That cluster must resume, so this one does. The same holds for one old disk beside a corrupt one whose last entries are not known to be committed, and for a single replica.

That proof does not cover two narrower cases, in which evidence exists and is not used:

- A controller that keeps running lacks the commits since the last report, which is normally at most 200 ms old. Knowing those would put it into every commit.
- Hosts that keep running know the commit numbers of their own rooms. To use them, replies would have to name log positions, and every restarted replica would have to wait
  until a restarted controller has heard from the hosts. That was not built.

A corrupt table is still found only by a read or the scrubber. That delays a repair, but checksums keep the table from being served.

## Cost

Each sync needs one more write to shared memory; its time was not measured. A replica that restarts together with another voter waits for all controllers, for at most 400 ms.
Returning all stores to a cold copy on purpose now needs `force-recover`, unless their machines reboot and the controllers restart. `roomd dev` deletes the evidence when it starts and stops,
so a copy of its directory still starts by itself.

## Tests

`dataloss_test.go` in `internal/store/replication`, with the open case as an expected failure, and `TestControllerThatKeptRunningDetectsTheOldDiskOfTheOnlyStore` on real processes.
