# Erasing a room from every file

## The problem

In 0.5.0, `erase` removed values from the stores. A search of the files afterwards still found the room's ID and the names of deleted keys, and continuous backups and decommissioned disks had everything.
IDs and key names often are the personal data, such as an email address. The rejected options below were reasoned, not measured.

## The ID

It is in the keys of the room's record and values, of the release index, and of the change index, which must report the room as deleted.

| Option for the change index | Verdict |
|---|---|
| Report a hash instead of the ID | Every consumer would have to hash all its rooms, and an existing one would silently keep the deleted room |
| Drop only the entry | A cursor from before it would silently miss the deletion |
| **Drop the entries up to that one, so that earlier cursors expire** | Chosen. A consumer already handles expiry, by a rebuild |

`erase` waits 2 s after the pruning, and for the backups, so a reader that follows the changes keeps its cursor. A store asks for the expiry only if it has an entry for the room, so a mistyped ID expires nothing.

The pruning is planned from a checkpoint in which the room has no owner. A plan from an owned room would lose data: its owner can commit and release under the same epoch, and the prune checks only the epoch.

## Key names

A deletion in Pebble is a key too. A compaction can move its table to the last level unchanged, and an ingestion can put it there directly, so compacting the room's range is not enough.
The store ingests a table that overlaps each table of the range, which forces a rewrite in the last level.

The `MANIFEST` has the bounds of every table since it was created, and Pebble has no call that replaces it.

| Option | Verdict |
|---|---|
| Reopen the database | Reads on the event loop wait for several syncs, on all stores at once. On a slow disk that closes sockets |
| Overwrite the names in place | Breaks the checksums, and a crash could leave an unreadable file |
| **Add and compact empty tables until Pebble replaces the file** | Chosen. Pebble does that once the file has more changes than the database has tables, and exceeds a size that is now 32 KiB |

The cost is up to two small synced files per table of the store in each round, off the loop.

## Continuous backups

A backup can be stopped for any time, so the record of an erasure must last, and must not have the ID.

| Option | Verdict |
|---|---|
| A new section in each data shard | Needs a command, a place in checkpoints and snapshots, and an order across forced recoveries |
| Pass the ID through the stores' memory | Finds the room's versions by a seek, but misses stopped backups, so it would be a second mechanism |
| **A room in the system shard, with a hash per erasure** | Chosen. It needs no new stored structure, and its epochs order the erasures |

A backup takes a snapshot after it has read an erasure, and replaces all versions of the room up to then by that state. It finds the room by hashing every ID, so it reads all its files.
That is the same order of cost as the rewrite, because an expiry has merged most data into one segment. A surviving room gets an omission for the dropped period. Without one, a restore to that time would silently lack it.

Backups already renew leases with every store, so the renewal states the last erasure that is durable in the directory, and `erase` waits for that.

The stores first kept those renewals only in memory, by the directory's reader ID. An independent tester (a model) showed two ways in which `erase` then succeeded without reporting a paused backup:
all stores had restarted, or a second backup ran on a copy of the directory and answered for both. Waiting 10 s after a store's start would find running backups, but not stopped ones.
Each store now keeps the list in a file, with one entry per process. A new process hides the others of its reader until they renew, so a restart replaces its predecessor, and two running copies are both listed.
A directory that was already stopped when its copy started looked like that predecessor, until each process [named its directory](bugs/stopped-backup-is-hidden-by-its-copy.md).

## Cost

Each figure is from three runs on one shared machine, with three stores that each had 369 MB in 1,500 rooms. The releases ran one after the other.

| `erase` of | 0.5.0 | Now | Now, with a running backup of 367 MB |
|---|---|---|---|
| A room that exists | 0.5-1.2 s | 0.8-0.9 s | 3.7-5.0 s |
| A room after `delete` | 0.6-1.6 s | 2.9-4.1 s, of which 2 s wait for readers of the changes | 3.1-4.9 s |

## What no design can do

In one run, a backup file or a disconnected disk has been destroyed. In the other, it has been kept. Neither sends the cluster anything, so the cluster behaves the same in both, and cannot erase the copy in the second.
It could refuse to succeed in both, but then one lost disk or one exported file would fail every later erasure. So `erase` fails for a store that is still a member, and `decommission` says when it could not reach a disk.
Encrypting each room with a key that is then deleted only moves the problem, because a backup that survives the cluster must have the keys.
