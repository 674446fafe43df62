# What a store costs per edit

## Problem

At 42,000 edits/s the three stores took a quarter of the cluster's CPU time, and 31 allocations and 7 KB per edit.
The goal was half of that CPU time. **It was missed: the gain is a third at that rate, and less at lower ones.**

## Method

A throwaway driver stood for three hosts. Every 8 ms, within 1 ms of each other, they sent three real store
processes commits shaped like those of `small-rooms`: 42,000 edits/s, 16 data shards, 505 log bytes per edit.
The stores' loops did not pause, and their CPU pressure was fixed at 1.

Other work shared the virtual machine, and one binary cost 22-30 µs per edit within minutes. Two variants therefore
ran **at the same time** on the same five CPUs, for 8-25 s. Only the figures of a pair are comparable.

## Changes that stayed

Each row is measured against the previous one.

| Change | CPU per edit (µs), by pair | Allocations | Allocated (KB) |
|---|---|---|---|
| Before | | 28-31 | 7.2 |
| Proposals and log batches wait 1 ms under CPU pressure: 16 entries and 4 syncs per 8 ms, instead of 27 and 8 | 39.6 to 34.7 | 23 | 6.9 |
| A room's recent commits stay encoded | 36.6 to 34.4 | 19 | 5.7 |
| Requests and appends are decoded in the read buffer | 31.1 to 29.0 | 17 | 3.1 |
| A checkpoint prefetches commits, and has no map of keys | 28.6 to 26.6, 29.5 to 28.5 | 13.6 | 2.9 |
| An entry is prefetched before it is applied | 30.1 to 29.9, 29.2 to 28.1 | 13.6 | 2.9 |
| Followers apply in batches under CPU pressure | 26.5 to 25.4, 26.3 to 25.5, 22.3 to 21.4 | 12.5 | 2.8 |
| **All changes**, with those below | **35.1 to 23.8, 37.4 to 24.8, 33.5 to 22.3** | **12.5** | **2.7** |

Garbage collections fell from 7.7 to 2.2 per second. The waits raise a commit's p50 from 3.5-4.1 to 4.6-5.0 ms.
Its p99 fell from 16-20 to 12-15 ms.

| Change for latency | Before | After |
|---|---|---|
| A checkpoint copies records on write: median time on the loop | 4.4 ms | 0.36 ms |
| It releases one shard per iteration: median time on the loop | 3.5 ms | 0.24 ms per shard |
| Compactions pause, and checkpoints pause longer, under CPU pressure: a commit's p99 in alternated runs of 30 s on two CPUs | 40, 42, 37 ms | 19, 22, 18 ms |
| The longest commit of those runs | 173, 122, 289 ms | 61, 50, 60 ms |
| Zeros ahead of small batches in a new log file: p50 at 200 commits/s, alternated | 1.52, 1.26, 1.24, 1.66 ms | 1.36, 0.97, 1.47, 1.47 ms |

All replicas reach their sixteenth checkpoint together, every 21 s, and then each compacted with a whole core. Short
runs never show that. The zeros made no difference in seven simultaneous pairs, so their gain is doubtful.

In a whole cluster on three saturated CPUs, at 16,000 edits/s, the stores went from 55, 56 and 61 µs per edit to
43, 48 and 50. With 1,000 `studio` rooms, whose entries have 1.5 commands, there is no gain: 373, 352, 347, 347 and
358 µs before, and 440, 370, 351, 360 and 346 after. In its profile, collections fell from 8% to 2%, and waiting and
scheduling rose from 23% to 27%.

## The log's design

One writer, a sync per batch, 500 batches, three runs. Pebble got one key per 10 KB entry, a range deletion per shard
every 200 batches, and a 32 MiB memtable; its CPU time includes flushes.

| Log | 600 B: CPU (µs) | p50 (µs) | 160 KB: CPU (µs) | p50 (µs) |
|---|---|---|---|---|
| Entries in Pebble | 144-154 | 241-245 | 456-492 | 395-499 |
| Appending to a file | 169-178 | 360-404 | 319-393 | 570-858 |
| **Overwriting a file** | 112-120 | 226-256 | 171-185 | 295-385 |
| Overwriting with `O_DIRECT` | 101-137 | 187-225 | 129-195 | 249-360 |
| Overwriting with `O_DIRECT` and `O_DSYNC` | 99-118 | 199-232 | 125-134 | 273-345 |

Direct I/O would save about 2% of the stores' CPU time, and needs aligned, padded batches. It was not built.

## State that reaches Pebble only at checkpoints

`BenchmarkCommit` in `roomstate`, with 1.5 million commits, took 4.3, 4.4 and 4.4 µs of CPU per commit and replica,
checkpoints and compactions included. A throwaway benchmark wrote the same header, two values, outbox segment and trim to
Pebble in batches of 16 commits, without its log and without decoding or checking anything: 13.5, 14.3 and 12.0 µs.

## What failed or was left out

| Hypothesis | Result |
|---|---|
| Syncing on the loop, to save two thread wake-ups | 12-14% less CPU at 200 commits/s, but a stalled disk would stop heartbeats. Under the loop's watchdog: 16% more. At 42,000 edits/s: 32.0 to 31.1 µs, and nothing in a whole cluster. |
| A leader's own entries wait 4 ms for another sync | Whole cluster: 37, 39, 42 µs, against 38, 38, 43 |
| Both waits 2 ms; 3 ms | Whole cluster: 39, 40, 40 µs; 39, 42, 41; against 38, 40, 43. With 3 ms, p50 rose by 8 ms. |
| No wait below 0.6 ms | p50 fell by 1-3 ms for `studio`, and rose by 3-5 ms for `small-rooms` at 6,000 edits/s |
| Checkpoints every 64 MiB | 26.8 to 25.6 and 23.0 to 21.3 µs, for 40-60 MiB more per store and twice the limits on memory. It is a flag. |
| Huge pages for the heap, by `madvise` | 32.0 to 30.2 µs. It has to guess the addresses of Go's heap. |
| A first pass that prefetches an entry's rooms | Applying fell from 15.7% to 12.7% of the profile. Batches on followers address the same cache misses. |
| Announcing an idle commit index every 250 ms | 2-8% less CPU at 200 commits/s. It shifts the random numbers of `TestDamagedReplicaRejoinsUnderNewID`, whose bit flip then hits a batch that no replica needs, so the test fails. Not worth changing a fault test. |

**Wrong guess: that allocation was the cost.** Removing half of the allocated bytes saved 12%. Most of the time per
commit is cache misses, on rooms and on entries that were received milliseconds earlier.

## What remains

In the whole cluster at 16,000 edits/s, 45% of a store's time is syncs, socket calls and thread wake-ups, 20% is the Raft
library and its adapter, 10% applying, 8% checkpoints, 8% requests and replies, and 4% garbage collection. The first two
grow with rounds, leaders and shards, not with edits.

Light load has barely changed. At 200 commits/s the three stores use 0.38-0.40 cores (before: 0.38-0.41), with 30-50
context switches per commit. Idle, they used 0.13 cores, mostly for wake-ups and heartbeats; that was not worked on.
