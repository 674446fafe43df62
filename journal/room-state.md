# Room state: memory, checkpoints and Pebble

## Problem

Three replicas apply every edit, and the budget is a few microseconds per edit and role. The Raft log
already makes an edit durable, so writing its header, outbox segment, outbox trim and values to Pebble
one by one would be work for nothing: most of those keys are overwritten within milliseconds.

## Options

Only the chosen design was built. The others were rejected by reading Pebble's source. store-cost.md has a later
measurement of the first.

| Option | Verdict |
|---|---|
| A Pebble batch per entry | About five memtable insertions per edit and replica. Unsynced flushes also make the state after a crash depend on goroutine timing, so a simulation would not replay. |
| Memory, then a synced batch | Writes the data a third time, to Pebble's log. A full disk during the commit calls `Logger.Fatalf`. |
| **Memory, then an ingested sstable** | No memtable and no second log. A full disk is an ordinary error on our own file. Durable state changes only inside one call, so crashes replay exactly. Restoring a snapshot uses the same code. |

Recent writes are an append-only list per room, not a tree. Applying is an append, a copy of the slice
is a snapshot, and a failed checkpoint needs no undo. The price is that each page of a load filters the
room's recent writes and sorts those near the page (see feature-timing.md), off the loop. The two indexes use the same list and the same merge.

## Measurements

`go test -bench Commit -benchtime 3000000x ./internal/store/roomstate`: 2,000 rooms; a commit has a new
128-byte value, an overwritten key and an outbox segment. The variants ran side by side, three times, on a
shared 32-core machine at a load average near 38, so absolute times are high.

| Pebble options | Apply (µs) | Checkpoint (µs) | All CPU, with compaction and GC (µs) |
|---|---|---|---|
| Defaults | 2.6, 2.3, 2.2 | 3.0, 2.5, 2.8 | 10.7, 8.4, 8.3 |
| 32 KiB blocks | 2.5, 2.6, 3.0 | 2.2, 2.2, 2.2 | 9.2, 8.3, 7.9 |
| **Also a level 0 threshold of 16 and a 256 MiB base level** | 2.9, 2.4, 2.5 | 2.6, 2.3, 2.2 | 8.3, 6.8, 6.1 |

On a quieter machine, applying took 1.9 µs. What the larger blocks and the deeper level 0 cost a load or a
header cache miss was not measured. The first version of the benchmark used Pebble's in-memory file
system, whose buffer growth was 56% of the allocated bytes and hid everything else.

## Corruption

The plan was to repair only the shard whose read failed. But a table spans many shards, and a compaction
that includes it would fail forever. The store therefore renames the whole database and restores every
shard. With 16 bytes overwritten in each table of a running store, at 1,000 edits/s, the store repaired
itself; no socket closed and the slowest edit took 397 ms. The cost: two stores that are corrupt at the
same time stop all the shards that they share, not only the damaged ones.

Wrong guess: that Pebble reports all damage. A test that deletes, truncates and flips each file showed
that Pebble treats a bad last `MANIFEST` record, or a missing marker, as a torn write or a new database,
and opens an older state without an error. A checkpoint number, kept both in the database and in a file
name, now detects that in a read-only open, before Pebble deletes the tables that it considers obsolete.
