# Sharing a store between large and small commits

## Problem

In `bench/workloads/large-writes.yaml`, 16 rooms together upload 160 values of 1 MB per second. That raised the p99 of 1,000 other rooms from 4 ms to about 600 ms. The goal is 50 ms.

The first guess was the order of a shard's queue. But each of the 16 shards could have two entries in flight, and all of those share the store's log, disk and links.
A fair order within a shard would leave up to 32 large entries ahead of every small commit. It was not built.

## Design

The queues that cannot be reordered must stay short. So large commits wait for one window per store (`internal/store/largecommits.go`), and small ones bypass it.
The window is a `flow.ConcurrencyLimit` with a target of 10 ms, so it grows where commits are slow without queueing. Large commits also stop at three quarters of the memory at which the store stops all entries.

| Variant | Longest commit of another room in `TestLargeCommitsBarelyDelayAnotherRoom`: small; of 100 KiB (ms) |
|---|---|
| No window | 392; 394 |
| A window that grows by 1 MiB per commit | 151; 181. A large room's small commits counted as steps too. |
| Steps of 64 KiB, and a commit must fit | 76; 209. Virtual time jumped to the finish of the last admitted commit, so a newcomer went behind all 1 MiB commits. |
| **Virtual time advances by a commit's size divided by the number of waiting rooms** | Both under 100 |

The figures are those at which the test first exceeded a limit of 70 ms, so the longest commits may have been longer.

## Results

An otherwise idle machine with 32 cores ran three clusters at once, and the builds alternated. The first run of each build waited for its virtual CPUs.

| Servers | Others' p99 without the window (ms) | With it | p99 of all edits, which is that of the uploads (s) | With it |
|---|---|---|---|---|
| 7 cores and a disk | 1,458, 655, 590 | 83, 79, 84 | 11.8, 6.9, 5.5 | 4.5, 4.2, 4.7 |
| 7 cores and tmpfs | 1,704, 487, 467 | 74, 70, 72 | 12.5, 5.2, 5.0 | 3.9, 2.9, 3.7 |
| 12 cores and tmpfs | 2,261, 664, 471 | 72, 62, 72 | 9.7, 5.0, 4.4 | 1.8, 1.4, 1.8 |

The uploads became faster too. More cores and no disk change little, so the rest is the time that event loops spend on one commit.
Each has 2 MB, because the outbox holds the value again. A store's loop copies it several times into fresh memory, for 7 to 10 ms in all, and a small commit passes three such loops.

## A gap after each commit

A later build, which also encodes a large commit only once, ran the same way on a machine that was slower: stores used 2.0 to 2.8 ms per edit instead of 1.7 to 1.9, and the median edit took 10 to 38 ms instead of 2.
Other changes to the event loops lay between the two series, so they cannot be compared. In the variants, a commit occupies the window for a part of its latency again. All have 7 server cores.

| Gap | Others' p99 without it (ms) | With it | Uploads' p99 without it (s) | With it |
|---|---|---|---|---|
| A quarter, on tmpfs | 926, 115, 128 | 109, 90, 90 | 13.0, 6.6, 6.1 | 6.6, 5.4, 4.2 |
| **A half, on a disk** | 868, 139, 168 | 94, 108, 85 | 13.0, 6.5, 7.0 | 9.3, 9.3, 5.9 |
| All of it, on tmpfs | 983, 160, 91 | 78, 90, 69 | 12.7, 5.0, 4.2 | 8.1, 8.8, 6.4 |

The first run without a gap was the machine's first, and its stores needed a third more CPU time. The window did not protect the other rooms then. The cause was not traced, and no variant with a gap ran first.
One candidate is that commits took over 200 ms, after which they leave the window.

A half was kept: it lowers the others' p99 by about a third, and a longer gap mostly slows the uploads. **The goal of 50 ms is missed.**

## Restores and imports

The window does not slow them. A backup had 1,501 rooms and 336 MB, and the import copied a room of 50 MiB from it. The builds alternated on four cores, with stores on tmpfs, three runs each.

| `--max-rate 0` | Without the window (s) | With it |
|---|---|---|
| Restore | 6.9, 6.9, 7.4 | 6.8, 6.8, 6.8 |
| Import | 1.2, 1.5, 1.4 | 1.4, 1.3, 1.2 |

At the default rate, the restore took 10.5 s in all six runs. Slow disks were not tried.

## Reusing the decoders' buffers

Growing and clearing the links' buffers was about a fifth of the time of the stores' loops. A variant assembled messages of 64 KiB or more in pooled buffers, if their handler retains nothing.
Side by side on seven cores each, the others' p99 was 479, 96 and 109 ms without it, and 283, 93 and 115 ms with it. The first run was again the machine's first. The uploads were no faster, so it was not kept.

That weakens the guess that copies cause the tail: by an estimate from one profile, a store's loop needs 3.5 ms per commit in all. Two bursts at each checkpoint are untested candidates.
The loop clones the outbox of every changed room, which is 1 MB for each uploading one, and it logs each shard's unapplied entries again.
