# Copying and restoring rooms

**Problem.** A trial application duplicated boards and saved versions by reading a room in one turn and posting it to another. That failed at 34 MB,
which exceeds a turn, and its versions counted against the room's own limit.

[Architecture](../docs/architecture.md#copies) describes the result. Unless they have a figure, the options below were reasoned, not measured.

## One outcome

A copy is a message with a flag, and `RestoreFrom` is a message to the caller itself. That reuses the pending record, the routing, the receipt, the retries and the rules for restored senders.
The only additions are two receipt states, and a successful outcome that is reported like a failure. A task was rejected, because each move interrupts it and nobody knows then whether it has finished.

## Reading the source

| Option | Verdict |
|---|---|
| The source's host reads pages, and tracks the writes meanwhile | It costs the source's turns and cache, and must restart after each move of the source |
| Stop the source until the snapshot is open | The copy would be that of the calling turn, but only without a failure: a snapshot dies with its store. A rule that holds usually is worse than a weaker one |
| Keep old versions of keys in the store | It would give the calling turn's state always, with a new format and a cost for every commit |
| **The target's host reads an export** | Chosen. It is the store's code for `export`, with one new field that skips to a child's keys. The copy is some commit between the call and the result |

## Sources that must be migrated

A child's keys can depend on the migration of an ancestor, which a copy of that child does not take along.

| Option, all reasoned | Verdict |
|---|---|
| Refuse such a source | Every old version would need a request before a child could be restored from it. |
| Wait | Nothing else uses a version, so that would never end. |
| The target stores a message to the source | It would queue behind a copy in the other direction, and two such copies would block each other. |
| **The target's host sends a delivery that is not stored** | Chosen. A migration is idempotent, so it needs no receipt, and the copy's own retries repeat it. |

A failed migration fails the copy. Messages wait for a corrected build instead, but a restore that ran hours later would replace all edits of that time.

## Writing the target

| Option | Verdict |
|---|---|
| The writer of `import`, with its undo copy | A host that dies leaves the room restoring, which only an operator ends. It cannot write a child, and blocks on goroutines, so the simulator cannot run it. Only the reading side is therefore shared |
| Write in place, with an undo copy | The target would wait for the source's shard, and a failure would need a second procedure |
| A variable prefix for the root | The swap would be one write. But `oa` is known to the store, the change feed, backups and `erase`, also those of earlier releases |
| **Stage, and then move the keys** | Chosen. A replacement is written twice, and the room waits for the second time. From the first step on it needs nothing but its own keys |

A room without a root stages in place, so a duplicate is written once. A client that creates the root meanwhile discards that, and the next attempt stages behind the prefix.
Otherwise polling the target would restart the copy forever. Children could also be staged in place, under an unlinked ID. That was left out, because `keys`, `erase` and the storage meter would see them.

`CopyTo` never overwrites. So only a room's own code can destroy its state, and an address from a client can at worst occupy an unused ID.

## IDs

The first plan kept the source's child IDs, and raised the target's last ID above them. But task IDs share that counter, and must stay below a bound that the epoch implies.
Adding an offset instead would double the counter with each round of saving and restoring. Children are therefore numbered from 1 per parent, and each object gets a new ID in its record,
which is what tasks and messages compare.

A Yjs document that returns from an unopened copy has its old marker, so clients with later edits would have merged them back. Copied objects therefore carry a mark, which the document clears as it replaces the marker.

## The window

These are copies of 64 MiB into a new room, with 500 edits per second in the source. All nodes and the generator shared 3 CPUs, on a machine with a load average of 30 to 45. Each cell lists the runs.

| Uncommitted parts | Seconds | Source's p50 in ms | Its p99 in ms | Its p99 just before |
|---|---|---|---|---|
| 2 | 0.8, 0.8, 1.9, 1.4 | 3.6, 4.0, 12.9, 9.6 | 17, 21, 42, 34 | 2.4, 2.6, 31, 7.1 |
| **1** | 1.2, 1.4, 1.9, 1.8, 1.3, 2.7 | 3.3, 3.6, 5.5, 5.3, 3.1, 9.3 | 18, 16, 21, 48, 23, 66 | 3.5, 8.2, 83, 41, 14, 53 |
| 2, and one part per 9 ms | 2.4, 2.4, 2.6, 2.4 | 4.7, 1.7, 4.4, 2.8 | 24, 13, 37, 41 | 6.4, 6.4, 40, 4.9 |
| 1, later in the day | 1.0, 1.2, 1.1, 1.0, 1.5, 1.5 | 2.7, 2.7, 2.7, 2.5, 3.7, 3.7 | 12, 13, 11, 14, 16, 22 | 4.8, 74, 19, 3.0, 8.7, 3.2 |
| 1, with parts of 96 KiB | 1.7, 1.6, 1.8, 1.7 | 2.4, 2.1, 2.3, 2.0 | 11, 11, 13, 12 | 8.2, 6.0, 2.9, 4.8 |

One part halves the rise of the median under contention. Neither pacing nor smaller parts took the p99 below 11 ms, so the tail is not the queue of parts. Its cause was not isolated:
the source's host does nothing for a copy, which leaves the shared CPUs and the stores' checkpoints. The goal of twice the usual p99 was missed whenever the machine was quiet.

## Checks

One test stops the source's host or the target's at every 4 ms of a copy and of a restore. Without the receipt, it finds a copy that runs twice.
In the simulator and in `chaos`, each key of a room follows from its version, so a reader recognizes any partial or mixed state.

## Not done

- A copy that a crash interrupts starts again from its first part.
- Rooms of different types cannot be copied to each other, because their schemas are unrelated.
