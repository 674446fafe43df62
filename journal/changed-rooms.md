# An index of changed rooms, for a feed and for continuous backups

**Problem.** Every backup was full: about 3.4 hours for 4 million rooms of 100 KiB, extrapolated, with all edits since its start at risk. Nothing could undo a bad build's writes
but yesterday's file. A search index needed code in every room type, and had no way to see Yjs edits. Both need one answer: which rooms changed after this point?

Options without a figure were reasoned, not built. Figures are from 3 CPUs of a machine with a load average of 20 to 30, shared by 8 nodes, the generator and the backup.

## Where the answer comes from

| Option | Verdict |
|---|---|
| The outbox | It discards output, and has no deletions |
| The Raft log | It is released at each checkpoint, so a reader that pauses for 30 s loses its position |
| A list of the changed rooms per checkpoint | It grows with active rooms times checkpoints |
| **One entry per room, under the log index of its latest change** | Chosen. A commit sets one integer, and a checkpoint moves the entry |

A log index means the same on every replica, so a cursor survives leader changes without a new command. A forced recovery reuses indexes, so a position also has the recovery's generation.

`BenchmarkCommit`, four alternating runs of a million commits over 2,000 rooms: 2,542 to 2,803 ns of CPU per commit before, and 2,561 to 2,816 after. The means differ by 2.4%. Checkpoints
went from 825 to 891 ns per commit, and allocation from 140 to 186 bytes.

## Earlier releases

| Option | Verdict |
|---|---|
| Format 4, and a logged command that starts the index | The same start on every replica, but no feed for 10 minutes after an upgrade, and no rollback after that |
| **Keys that earlier releases ignore, with a check** | Chosen |

An earlier release carries the keys along, also in snapshots, while it applies commits that they omit. So each checkpoint stores the index's last log index, and a replica that finds another position
starts its index there. The cost is that a cursor from the middle of an upgrade can expire. `TestChangesAreNotMissedAcrossARollback` upgrades, rolls back and upgrades again, and passed with 0.2.0 and aa4d36d.

## What counts as a change

Any write, a new alarm time or schema, a prune, and the end of a restore. Exports skip a room during its restore, and the release writes no key, so without the last rule a restored room is missed.
A join is a change, since it writes a socket's record. Excluding it would need a second index, because a backup does need those writes.

A deletion must outlive the room's pruning, so a pruned room's ID now stays until its entry expires. Two tests required that no trace remains; they now require that after the retention.
Entries expire by one range deletion per day, up to a log index that was noted 7 days earlier.

## The search for a missed change

`TestReadersOfChangesMatchModel` runs two replicas with independent checkpoints, crashes, snapshots, prunes, restores and periods of an earlier release. Three readers alternate between them,
and their copies must equal the shard after every read. It found no missed change. To see whether it could, each of these was broken in turn:

| Mutation | Failing seeds of 20 |
|---|---|
| No check of the index's last log index | 10, all those with an earlier release |
| The end of a restore is no change | 20 |
| A delta follows a restore | 20 |
| The scan starts one index late | 15 |
| An incomplete history is used | 20 |
| A checkpoint's release takes the room's current index as stored | 20 |

## A small edit of a large room

| Option | Verdict |
|---|---|
| Read each changed room whole, and deduplicate in the backup | The store would read 64 MiB every 2 s |
| A log index on every key | A new format, a cost for every edit, and tombstones for deletes |
| Use the commits that await a checkpoint | Each checkpoint would cause a whole copy of every active room |
| **The leader keeps the commits since the backup's last read** | Chosen. It costs nothing without a backup, and losing it costs one whole copy |

A room of 60 MiB at 20 edits/s of 128 bytes adds about 4 KB per 2 s to the backup.

## The directory

A Pebble database was the obvious store, but `import` could not read it while the backup holds its lock. A log of increments has no index for one room. Immutable sstables with a manifest
give compression, checksums, lookups and readers without a lock. Expiry replays old versions locally, so the cluster is read in full only once.

A version has the time at which its first reply arrived, which is after its snapshot, so a restore is never too new. The time of the request bounds how old it is. Where two snapshots are more than 10 s apart,
the manifest records a gap, and a restore into it is refused instead of silently older.

## Results

`studio` with 1,000 rooms at 600 edits/s, and 16 shards, unless noted.

| Measurement | Result |
|---|---|
| Highest lag, with 25 moves and two store crashes | 3.1 s |
| Highest lag with a store paused for 25 s; 64 shards, almost idle | 5.7 s |
| Rooms that differ from a full backup, after the run with crashes and three restarts of the backup | 0 of 8,001 |
| New rooms of that run that the feed omitted | 0 of 1,000 |
| p99 of edits without and with the backup, four alternating pairs | 2.9 and 7.8, 4.6 and 8.3, 7.0 and 5.5, 5.8 and 5.2 ms |
| The same with the backup and a feed, three pairs | 3.8 and 10.0, 14.2 and 8.7, 8.7 and 9.7 ms |
| `import` of one room among 4 million of 200 bytes, from a generated directory of 256 segments | 0.1 s, from the page cache |
| `import` of a room of 60 MiB | 2.1 s |

The goal of a p99 within 1.1 times is **not shown**: the means are 5.1 and 6.7 ms, and runs without a backup vary by more than that. It needs a run with the backup on its own machine.

## Left open

- After a leader change, large active rooms are copied whole at `--max-rate`, and the lag can exceed 10 s meanwhile. Followers could keep the history too.
- Restoring a room replays all its deltas since the base, up to one per 2 s of the retention. That was not measured for a room that is busy for days.
- A base that loses its store starts that shard again.
