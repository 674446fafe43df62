# Waiting once instead of at every hop

The loops' pauses and the stores' delays of this note have been replaced by [one period](loop-period.md). The turn delay remains, for starved hosts.

## Problem

[throughput.md](throughput.md) ended with 14,500-20,800 edits/s of `small-rooms` at p99 <= 50 ms, half of the goal, and
with CPU time to spare. Every loop paused up to 4 ms under CPU pressure, an edit crosses eight loops, and a busy room
waited 20 ms more. The delays alone could add up to the whole limit. Pressure also took a second to build, and the
backlog of that second reached into short measurements.

Figures marked "quiet" are from an otherwise idle 32-core virtual machine, with the servers on four cores and runs of
4-5 s in alternation. "Loaded" is the same type of machine at a load average of 20-37, where an edit costs 40% more.

## Where to wait

A batch keeps its size from hop to hop, so one wait is enough. The host is the place for it: a wait there shares the
commit, the log entry, the sync and the socket writes. Three hosts that wait independently still cause three rounds, so
they use common instants of the wall clock.

| Quiet, 36,000 edits/s, pressure fixed at 1 | p50 (ms) | p99 (ms) | Stores (µs per edit) |
|---|---|---|---|
| Instants every 5 ms, and the 4 ms pauses | 41, 47, 41 | 77, 85, 58 | 23, 25, 22 |
| Every 5 ms; only gateways pause, for 2 ms | 28, 53, 31 | 71, 143, 64 | 31, 34, 32 |
| Every 10 ms | 28, 38, 28 | 49, 81, 75 | 23, 26, 24 |
| **Every 10 ms, two loops per gateway** | 23, 27, 24 | 45, 71, 52 | 24, 27, 26 |

The two middle rows gave the stores' fixed cost, 3 ms of CPU per round; [store-cost.md](store-cost.md) reduces it. A
gateway's one thread ran 75% of the time and waited for a CPU in the rest, so output queued there while a core was idle.
Two loops had shown no gain under the old pauses.

## Clients that wait for each acknowledgment

An open-loop benchmark hid that this halved the rate of a closed loop: such a client sends nothing more during a delay.
A host now exempts a room after three events in a row that each closely followed its only commit.

| Loaded, edits/s, one run each | 8 rooms x 1 sender | 64 x 1 | 16 x 4 | 500 x 1 | 200 x 5 |
|---|---|---|---|---|---|
| Before, two runs | 4,100, 3,400 | 14,800, 12,900 | 15,200, 18,200 | 31,200, 39,900 | 50,300, 52,000 |
| Instants, 2 ms pauses, pressure from 55% | 2,600 | 7,900 | 16,700 | 28,600 | 51,600 |
| With the exemption | 2,900 | 11,700 | 11,400 | 36,100 | 53,200 |
| **Also 1 ms pauses, pressure from 65%** | 3,900 | 13,000 | 13,100 | 33,200 | 55,700 |
| No pauses, pressure from 65% | 5,100 | 17,400 | 15,500 | 46,900 | 61,400 |

Several such senders in one room are not recognized. Without pauses they do best, but an open loop does worst.

## Parameters

| Quiet, 42,000 edits/s | p99 (ms) | Cores |
|---|---|---|
| No pauses | 97, 141, 143 | 3.74, 3.85, 3.77 |
| 1 ms pauses, six runs | 98, 68, 114, 56, 55, 88 | 3.35-3.72 |
| 2 ms pauses | 195, 65, 63 | 3.53, 3.55, 3.32 |
| **1 ms, and a delay of 25 ms instead of 20** | 44, 63, 86 | 3.22, 3.55, 3.54 |
| 1 ms, and 30 ms for every room with a turn in the last second | 57, 68, 74 | 3.38, 3.46, 3.49 |
| `GOMAXPROCS=2` | 67, 97, 67 | 3.42, 3.82, 3.49 |
| Kernel time slices of 10 ms for gateways, and 1 ms for the others | 59, 70, 56 | 3.57, 3.58, 3.41 |
| Huge pages for the heaps | 73, 108, 58 | 3.61, 3.59, 3.45 |
| A generator that polls | 49, 51, 47 | 3.29, 3.35, 3.41 |

Only the first and the last row differ clearly from the rest. On loopback, a write pays for waking its reader, which is
a tenth of the gateways' time. A polling generator would remove that from the figures without improving the product, so
the generator still blocks. Reno instead of BBR, and delayed acknowledgments from the start, changed nothing (loaded).

## Gateways

| Change | Measured alone (loaded) |
|---|---|
| Streams that only have edits in progress are checked every 100 ms, not every 10 | 2.3% to 0.6% of the profile |
| Output is decoded in the read buffer, and a busy stream reuses its queues | 2.2 to 0.9 KB allocated per edit. The two were not measured apart. |

## What is left

At 42,000 edits/s an edit costs about 45 µs in gateways, 18 in hosts and 18 in stores. Two thirds of the gateways' part
are 2.3 socket writes of 12 µs each. The hosts' profile is flat, and mostly cache misses on a room's first use in a batch:
the turn is 32%, with 9% for JSON and 8% for the key cache.

Holding output at gateways until a deadline counted from the edit's arrival would absorb a slow commit, and was estimated
to save 7%. It was not built: it raises every edit's latency to that deadline.

## Light load

`bench/floor` gave 1.0-1.3 ms for eight hops and a sync, and roomd 1.9-2.1 ms at 200 edits/s (loaded). Blocking in
`epoll_wait` instead of parking in Go's poller gave 1.9-2.6 ms and used 0.3-0.5 cores more.

## The signal

Pressure first followed `/proc/stat`, which counts a neighbor's CPU use and misses a container's quota.

| Signal | Result |
|---|---|
| The loop's own utilization | Delays edits while CPUs are idle ([throughput.md](throughput.md)) |
| The threads' run-queue time over their CPU time (3f71a5b, reverted) | Beside a CPU hog, p50 fell from 22.8 to 5.1 ms. At 34,000 edits/s, p99 was 315, 50, 65 ms against 254, 56, 52, which in hindsight is noise. It needs Linux, and misses steal time. |
| Commit latency (not built) | A slow network would add batching delay to its own |
| Lateness of timers alone (not built) | Cannot tell a busy neighbor from load; see the next table |
| Message rate times lateness, averaged as one product | At 25,000 messages/s, each late timer caused pressure on a mostly idle machine: the p99 of `drain` rose from 12 to 29 ms |
| **The product of two averages, with the rate limited** | One stall causes no pressure, and one per quota period does |

The remaining figures are from three clusters at once on an otherwise idle machine, which makes an edit about a fifth more costly.

| `small-rooms`, without batching | 2,000/s | 5,000 | 10,000 | 20,000 | 2,000 beside four CPU hogs |
|---|---|---|---|---|---|
| Mean lateness of a host's timers (µs) | 140 | 240 | 430 | 710 | 440 |
| p50, p99 (ms) | 2.4, 6 | 5.7, 15 | 11, 39 | 31, 86 | 10, 34 |

| p50, p99 (ms), with the single average | `/proc/stat` | Own queue |
|---|---|---|
| 2,000 edits/s beside four hogs | 9.9, 31 | 9.6, 24 |
| 5,000 | 6.3, 14 | 3.8, 9.3 |
| 12,000 | 15, 29 | 12, 29 |
| 30,000, three runs | 33, 77; 30, 50; 30, 51 | 33, 58; 29, 46; 38, 81 |
| 8,000 under a quota of 2.5 cores; the first is 36ae850 | 9.3, 44 | 14, 36 |

## Removing delays

| Removed, at 30,000 to 34,000 edits/s | Effect | Decision |
|---|---|---|
| Followers' deferral of commits | About 1 µs more per edit | Deleted |
| The loops' pauses | 3 µs more in gateways, and 3 in hosts | Kept |
| The stores' two batch delays | 1 to 3 µs more in stores | Kept |
| The same, with pauses of 2 ms instead | No cost at saturation. Below it, one cluster at 38,000 edits/s had a p50 of 36, 34, 42 ms against 28, 27, 35 for 36ae850, and a p99 of 57, 54, 103 against 50, 47, 71. | Reverted |

## Batched socket writes

| Gateways' CPU per edit (µs) | 30,000 edits/s | 34,000 | 38,000 |
|---|---|---|---|
| One `sendto` per write | 58, 55, 59 | 52, 52, 53 | 46, 48, 47 |
| 64 calls of `sendto` in a row | 55, 59, 59 | | |
| **64 sends per `io_uring_enter`** | 49, 51, 54 | 47, 46, 46 | 42, 41, 42 |
| Reads through io_uring as well | | 46, 45, 44 | |

**Wrong guess: that io_uring could save only 2%,** which is the share of system call entry in the profile. It saves 10 to 12%, and the two
profiles have the same shape, so the cause is unknown. Batched reads saved 3% in `studio` too (one run), and would let 64 sockets
pass an input limit at once, so they were left out. Four Go structures suffice for synchronous sends, so there is no library.

## Idle CPUs at saturation

Latency grows from about 3.3 of 4 cores. In a scheduler trace (loaded), one of the four CPUs was idle for 24 to 38% of the time while a
thread waited for another. Neither remedy helped:

| One cluster, 44,000 edits/s | p99 (ms) |
|---|---|
| No change | 83, 186, 133 |
| A loop sleeps for an instant every 0.5 ms, so that the kernel chooses its CPU again | 131, 130, 110 |
| Each gateway loop is pinned to its own CPU | 94, 162, 86 |

## `studio`

At 11,000 edits/s the profile is flat. Of the four cores, client writes take 13%, client reads and polling 8%, log writes and syncs 3%,
and Go code 14% in gateways, 16% in hosts and 14% in stores. No Go function has 2%. Each edit brings four cursor frames, each of
which is one read, whatever the batch.

## Hosts and stores against 36ae850

At 41,000 edits/s, hosts and stores seemed to need a tenth more CPU time than in 36ae850. One profile of each build at 18,000 edits/s (loaded) gave these sample counts:

| | Gateways | Hosts | Stores | Controllers |
|---|---|---|---|---|
| 36ae850 | 19,166 | 10,902 | 11,983 | 612 |
| f6b3ac2 | 17,727 | 11,228 | 11,260 | 987 |

Stores have no new cost, and both roles allocate as much as before. The hosts' difference is garbage collection (1,011 samples against 512). Controllers paid for the links' probes:
each read `TCP_INFO` through Go's scheduler, which woke its monitor thread (194 against 58). That system call is now raw.

On an idle machine the difference remained, also with 128 MiB of GC headroom for hosts: 20.2 against 18.3 µs in hosts, 19.1 against 17.6 in stores, and 39.6 against 43.8 in gateways.
The sum is equal. One untested explanation is that cheaper gateways lower the CPU pressure, and with it the size of batches.

## Memory per idle socket

A gateway's stream has grown from 640 to 896 allocated bytes and its socket from 240 to 288, and a host's stream from 160 to 224. With 15,000 sockets, live objects are
about 1.2 of the 2.2 KiB per socket. The rest is the runtime's metadata and partly used spans, in no particular size class. `GOGC=50` for hosts saved 0.1 to 0.2 KiB (one run), but would double
the collections of a large heap. Packing the gateway's fields into the next smaller size classes would save 0.08 KiB, by calculation. Neither was kept.
