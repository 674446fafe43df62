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
- **Hosts remember the last commit of each shard that was acknowledged to them.** Each reply names a committed entry by generation, term and index. A client sends these first on every link to a store,
  and a store that restarts has only new links. An idle host opens none, so hosts also report them to the controllers, which pass them on. A controller attests nothing in its first 200 ms, while the hosts connect.
  A recovery treats them like a controller's commits.
- **A leader checks such an entry whenever it arrives**, because no recovery can wait for every host. A leader of the entry's term or a later one must have it. If it does not, the shard stops with two histories.
  A leader of an earlier term may merely have been replaced, so it only steps down into that term, and the next one decides. Followers never judge, and another generation or cluster is ignored.

These also protect a shard with one replica. The wait ends when a current disk returns, or with `force-recover`.

Marking every store with another log as damaged was simpler. It would need an operator even if the third replica has everything.
The first version compared only the ends of the logs, and `TestTwoDisksRestoredOnTheSameBootWaitForTheThird` then waited for the empty entry of an election.
Trailing empty entries no longer count.

## What stays open

Let both stores reboot, and all controllers and hosts restart. Every disk and memory can then be the same as after a power loss at the moment of the images, because the third store
has been down since. That cluster must resume, so this one does. The same holds for one old disk beside a corrupt one whose last entries are not known to be committed, and for a single replica.

That proof does not cover a host that keeps running but reaches no store or controller until the shard has resumed. Other hosts are served old state until then. Afterwards the shard stops, with three exceptions:

- The leader has compacted the entry's index, and has since restarted or installed a snapshot. It keeps the first index of each term only in memory.
- The second history has reached that index in the same term.
- The host stays idle, and the controllers already have a later entry of the second history from another host.

A corrupt table is still found only by a read or the scrubber. That delays a repair, but checksums keep the table from being served.

## Cost

Each sync needs one more write to shared memory; its time was not measured. A replica that restarts together with another voter waits for all controllers, for at most 400 ms.
Each reply of a store has three more integers, and each report of a host has three per shard. Controllers pass those to each store once a second.
Returning all stores to a cold copy on purpose now needs `force-recover`, unless their machines reboot and the controllers and hosts restart. `roomd dev` deletes the evidence when it starts and stops,
so a copy of its directory still starts by itself.

## Tests

`dataloss_test.go` in `internal/store/replication`, with the open case as an expected failure, `acknowledged_test.go` there and in `internal/lab/sim`, and `TestControllerThatKeptRunningDetectsTheOldDiskOfTheOnlyStore` on real processes.
