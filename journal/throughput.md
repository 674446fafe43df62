# Throughput of small rooms on four cores

[batching.md](batching.md) continues this entry, and replaces its loop period and turn delay.

## Problem

The goal was 42,000 edits/s of `small-rooms` at p99 <= 50 ms, with ten server processes on four cores. **It was
missed.** The cluster delivers 57,000 edits/s (p99 483 ms), but p99 is already 53-60 ms at 30,000.

Unless marked "loaded", figures are from an otherwise idle 32-core virtual machine, in runs of 5-6 s. "Loaded" is a
machine with a load average of 80-220, where the p99 of one binary varied by 4x. Even on the idle machine one binary
gave 88-227 ms, so a single run's p99 proves little. CPU per edit is steadier.

| Build, three runs each | Edits/s | p50 (ms) | p99 (ms) | CPU per edit (µs) |
|---|---|---|---|---|
| v0.1.0 | 30,000 | 81, 70, 50 | 221, 193, 145 | 116, 117, 120 |
| Without the turn delay | 30,000 | 31, 30, 28 | 96, 59, 48 | 115, 114, 111 |
| **All changes** | 30,000 | 31, 32, 36 | 54, 53, 60 | 104, 105, 106 |
| Without the turn delay | 42,000 | 43, 44, 41 | 101, 94, 84 | 87, 88, 87 |
| **All changes** | 42,000 | 43, 48, 44 | 75, 109, 87 | 79, 83, 81 |
| v0.1.0, one earlier run | 42,000 | 139 | 365 | 83 |

These runs preceded the reduction of the GC headroom to 32 MiB. The gain is mostly latency: an overloaded v0.1.0
batches as much, in its queues.

## Budget per edit

CPU is at 42,000 edits/s. The counts are estimates from two seconds of one process per role (loaded, 40,000 edits/s,
before the turn delay).

| Role | CPU (µs) | Allocations | Allocated | Largest parts |
|---|---|---|---|---|
| Gateways | 40 | 10 | 2.3 KB | 2.2 client writes: 60%. Reads and polling: 10%. |
| Hosts | 19 | 13 | 2.2 KB | The turn: 35%. Submitting the commit: 11%. Releasing it: 10%. |
| Stores | 21 | 31 | 7 KB | Applying: 23%. Log write and sync: 11%. Checkpoints: 9%. |

A client write costs about 10 µs here, where the roofline assumed 5.6. The other profiles are flat.

## Changes that stayed

| Change | Measured alone | Cost |
|---|---|---|
| **Turn delay**: a busy room's events wait up to 20 ms for each other | 7-8% less CPU (first table) | Up to 20 ms under CPU pressure. 10 ms was indistinguishable (loaded). |
| **Loop period** of up to 4 ms | 40,000 edits/s: none 88 µs, 2 ms 90-92 µs, 4 ms 80 µs; stores 29, 25-29, 20 µs. One run for none and 4 ms. | Up to 4 ms per hop under CPU pressure |
| **GC headroom** | 100 KiB edits: gateways 2,224 to 1,091 µs (loaded, one pair). No gain with small edits. | Up to 32 MiB per process. With 128 MiB, two gateways under `studio` had 400 MiB instead of 100. |
| **Releasing memory when idle** | 15,000 idle sockets: 1.9 and 2.0 KiB each in gateways and hosts. It was 2.2-2.4 while a burst of joins got GC headroom. | A collection every 5 s or more |
| **Parking** mostly idle loops in Go's poller | Idle cluster: 0.52-0.64 to 0.26 cores (loaded) | Two `epoll_ctl` calls per wait |
| **Yielding** every 5 ms | The runtime's monitor thread: 9% to 1% of hosts and stores at 8,000 edits/s (loaded). Total CPU did not change. | |
| **Pauses in a checkpoint** | p99 225 ms without, 90 and 195 with: within the noise | Longer checkpoints |
| 256 instead of 2,048 writes per gateway iteration | No gain in one loaded pair. It bounds how long input waits. | |
| Skipping overwritten keys in checkpoints | 7.7% to 5.2% of a store's profile, at different rates | |
| Reusing both log buffers | Not timed alone. Growing encoding buffers was 29% of a store's allocated bytes. | |

**The first loop period was a mistake.** It followed the loop's own utilization. With 27 of 32 cores idle, `studio`
at 4,000 edits/s then had a p50 of 12 ms, and edits that met a move a p99 of 32 ms. Both the period and the turn delay
now follow the utilization of the CPUs that the process may use, and are zero below 75% (at first 65%). With idle cores, `studio`
under a rolling deploy has a p50 of 2.6 ms, and 2.7-2.8 in v0.1.0. A cgroup CPU quota does not count as pressure.

## What failed or was left out

| Hypothesis | Result |
|---|---|
| Delay a gateway's output by up to 15 ms | 92 and 90 µs with it, 91 and 93 without. A saturated flush queue already coalesces. See the commit "Revert the gateway's output delay". |
| `GOMAXPROCS=2` | Two single runs looked good. Three alternated ones gave 87-88 µs either way. |
| One commit in flight per room; one flush per store | 88 and 90 µs, against 87-89 |
| A 0.5 ms kernel time slice | 90 µs, against 90-92 |
| Checkpoints every 8 MiB | Stores 30 µs, against 25-29 |
| A watchdog period of 10 ms | 89 µs, against 90-92. A slow turn would stall its host five times longer. |
| Huge pages for the heap | 87 µs, against 90-92. Go has no interface for it. |
| The log on tmpfs | 86 µs and p99 83 ms, against 87 and 90. The disk is not the limit. |
| One host; three shards | 83 and 85 µs, against 90-92. These are choices of a deployment. |
| One host and one gateway | 72 µs, but the gateway's loop saturates: p99 139 ms |

Each row but the first two has one run per variant.

## Where the latency goes

These later runs last 5 s each, with a load average of 28-88 from the machine's other cores. One configuration gave a
p99 of 57-113 ms within two minutes, so only adjacent runs are comparable.

| Mean at 30,000 edits/s (ms), one run each | Before | No turn delay | 1 ms loop period |
|---|---|---|---|
| Log sync, until the loop handles its completion | 4.3 | 4.6 | 2.5 |
| Raft round | 10.5 | 11.1 | 6.3 |
| Commit, at the host | 18.6 | 20.2 | 13.6 |
| Event to watermark, at the gateway | 48.1 | 36.8 | 48.4 |
| Edit to peer (p50) | 69.6 | 58.9 | 103.4 |

Threads of hosts and stores waited in run queues twice as long as they ran. A shorter period makes commits faster, but
takes CPU time from the gateways, which spend 69% of theirs in socket writes. The delay then grows outside the commit
path, most likely in their flush queues, which have no histogram.

Two changes stayed:

- **The watchdog's period grows with CPU pressure**, from 2 to 16 ms. The earlier trial above compared only total CPU
  time. With a fixed 20 ms, the hosts' context switches fell from 6,800 to 3,000 per second, their run-queue wait by
  half, and their CPU time from 31 to 25 µs per edit. The cost is that a slow turn blocks a host on saturated CPUs for
  up to 32 ms.
- **Pressure spans 75-97% utilization** instead of 65-85%, where full delays applied while CPUs were still idle. In
  three alternated pairs at 34,000 edits/s, p50 went from 59, 41, 57 to 39, 30, 43 ms, and p99 from 150, 75, 130 to
  113, 57, 103 ms.

| Both changes, alternated runs | p50 before (ms) | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| 200 edits/s | 1.9 | 1.7 | 4.2 | 5.1 |
| 24,000 edits/s | 40, 33 | 24, 28 | 90, 114 | 74, 82 |
| 30,000 edits/s | 50, 65, 53, 53 | 44, 59, 44, 46 | 117, 156, 112, 130 | 118, 145, 121, 105 |

The median improved in each pair under load; p99 at 30,000 did not measurably. Smaller batches use what the watchdog
saves, so CPU time per edit is about 2% higher. Neither change applies at 200 edits/s.

| Left out | Result |
|---|---|
| `SCHED_BATCH` for the servers | p99 87, 111, 90 ms at 34,000, against 113, 57, 103 |
| A posted callback, such as a finished sync, ends a pause | p99 143, 182, 96 ms at 30,000, against 118, 145, 121; stores 3 µs more |
| Two loops per gateway | p99 73, 137, 107 ms at 34,000, against 113, 57, 103 |
| `GOMAXPROCS=1`; `GOGC=400` | p99 91 and 112 ms, against 91 (one run each) |
| Yielding once per second | p99 126 ms, against 65-75; 2.7 times the hosts' context switches (one run) |

## Other workloads

- One room of 5,000 sockets, before the turn delay: p99 34 ms at 200 edits/s. At 720 edits/s it was 227 ms, and
  96 ms loaded. The generator was 71 and 25 ms late at p99, so neither figure shows the server's limit.
  With all changes (loaded): 53 ms at 200 edits/s; 112, 121, 125, 236 and 3,473 ms at 720, with the generator
  28-58 ms late, and 1,114 ms in the last.
- At 200 edits/s, p50 was 2.85 ms (loaded). A chain of four Python processes with the same eight hops and one
  `fdatasync` took 1.54 ms directly afterwards. The ratio of 1.85 misses the goal of 1.5.
- During 60 s at 25,000 edits/s, three stores together had 510, 528, 536, 622, 569 and 545 MiB.
