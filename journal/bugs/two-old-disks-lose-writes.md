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

## After reboots

All of that was in memory. If both stores rebooted, and all controllers and hosts restarted, the cluster looked as after a power loss, and resumed. Controllers now [sync their commits](../controller-record.md),
and those of the hosts, and such a start waits for a majority of them. That page also has the case that no algorithm can detect.

A host that reached no store or controller until the shard had resumed was also missed in three cases:

| Case | Fix |
|---|---|
| The leader had compacted the entry's index, and had since restarted or installed a snapshot. It kept the first index of each term only in memory | Each reply names its leadership: a random ID, its first index, and its number of entries. The leader checks that against the durable lineage that change cursors already used, which covers seven days |
| The second history had reached that index in the same term | The same, because the ID differs in every process |
| The host stayed idle, and the controllers had a later entry of the second history | Controllers and stores keep one entry per leadership, up to 16 per shard |

The leadership has its own first index, because a leader's commit index can be ahead of what it has applied. With the commit index, its own mark would have looked like another history.

A corrupt table is still found only by a read or the scrubber. That delays a repair, but checksums keep the table from being served.

## Cost

Each sync needs one more write to shared memory; its time was not measured. A replica that restarts together with another voter waits for a majority of the controllers, and up to 400 ms for all.
Each reply of a store has six more integers, and each report of a host has six per shard. Controllers pass those to each store once a second.
Returning all stores to a cold copy on purpose needs `force-recover`. `roomd dev` keeps the controllers' records in its directory, and deletes the other evidence when it starts and stops,
so a copy of its directory still starts by itself.

## Tests

`dataloss_test.go` and `coldstart_test.go` in `internal/store/replication`, `acknowledged_test.go` there and in `internal/lab/sim`, and on real processes
`TestControllerThatKeptRunningDetectsTheOldDiskOfTheOnlyStore` and `TestControllersRecordExposesTwoOldDisksAfterAPowerLoss`.
