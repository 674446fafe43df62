# The cost of an edit at ordinary load

The read period and the commit period of this note have been replaced by [one period](loop-period.md).

## Problem

With `studio` on four cores, an edit of aa4d36d costs 0.2 ms of CPU time at saturation, 1.2 ms at 2,000 edits/s and 4 ms at 250. The goal was
half of the last two, for 2 ms more at the median. **It was missed:** see [Result](#result).

At low rates nothing travels together. At 250 edits/s the servers made 48 context switches per edit, also after the first change below. In that profile, 62% is system calls: 21% socket writes, 17% polling
and 12% the log's writes and syncs. The turns are 2%.

## Method

All figures are from a 32-core virtual machine at a load average of 20 to 45, with the servers on four CPUs and the generator on one. Whole runs of one binary
differed by a third. A throwaway build therefore read its settings from a shared file, and the variants took turns every 0.5 s within one run, 8 to 24 times each.
Tables in cores give the medians of those windows. Only the rows of one table are comparable. `bench/cpu-cost.sh` makes whole runs.

## One thread per message

30766f8 lets an active loop keep its Go processor while it waits, runs brief turns inline under a watchdog, and gives syncs to a second loop instead of a new goroutine.
A handler can delay heartbeats by 2 ms, and a disk cannot delay them. Its three parts were not measured apart. Go's scheduler and monitor thread are now about 6% of the profile.

**What it broke.** A gateway with four loops on one core had three processors. The loop without one waited until the runtime took one from another loop, for up to 20 ms.
It first looked like a noisy neighbor, and then like CPU pressure, but remained with the pressure fixed at 0. A process now has more processors than loops.

| 400 edits/s, gateway, store and controller on one CPU | p90 (ms) | p99 (ms) |
|---|---|---|
| aa4d36d | 2.7, 3.2, 3.4; 2.5, 2.3 | 6.5, 9.0, 11; 5.8, 5.9 |
| Three processors, alternated with the first three of those runs | 13, 13, 12 | 62, 29, 20 |
| **One per loop and helper, and a spare,** alternated with the last two | 1.9, 2.0, 3.1 | 4.5, 9.1, 7.3 |

**It also stopped Go's timers.** `bench` began faults up to 24 s late. Go serves the timers of idle processors from the one thread that waits in its poller. That thread can
be the one that resumes a parked loop, and the runtime replaces it only when a goroutine is started, readied or preempted. An active loop avoids all three on purpose.
The loop now wakes a thread once it has not parked for 4 ms, and then every 100 ms. `runtime.Gosched` would wake one too, but puts the loop behind the global run queue.
Waking one at every yield would restore the cost that this design removed. A first test never failed, because it woke the loop with a Go timer, which itself wakes a thread.

| Two server CPUs, `studio`, 7 s, alternated | Without the wake-up | With it |
|---|---|---|
| Lateness of a 400 ms sleep beside a loop with 800 messages/s, six times | 2.79 to 2.80 s | 0 to 1 ms |
| Server CPU per edit at 250 edits/s (µs) | 2,336, 2,320, 2,188 | 2,631, 2,309, 2,249 |
| The same at 2,000 edits/s | 747, 774, 785 | 774, 783, 761 |

The medians differ by under 1%, which is less than the runs do on this shared machine.

## Where to wait

A batch keeps its size on the later hops, so [one wait is enough](batching.md#where-to-wait). Each variant waits for the next multiple of a period on the wall clock.

| 2,000 edits/s | Gateways (cores) | Hosts | Stores | All | p50 (ms) |
|---|---|---|---|---|---|
| No wait | 0.84 | 0.45 | 0.96 | 2.31 | 1.3 |
| Stores propose every 4 ms | 0.82 | 0.45 | 0.62 | 1.92 | 4.1 |
| Hosts run turns every 4 ms | 0.83 | 0.41 | 0.57 | 1.85 | 4.0 |
| **Gateways read every 4 ms** | 0.59 | 0.30 | 0.59 | 1.48 | 4.0 |
| That, and proposals wait 150 µs for other hosts | 0.64 | 0.32 | 0.60 | 1.63 | 4.2 |
| That, but log batches wait 200 µs instead | 0.65 | 0.32 | 0.72 | 1.74 | 4.4 |
| Gateways read every 2.5 ms | 0.75 | 0.39 | 0.79 | 2.00 | 3.3 |

| 2,000 edits/s without bursts, on a busier machine | Gateways | Hosts | Stores | All | p50 (ms) |
|---|---|---|---|---|---|
| No wait | 0.89 | 0.52 | 0.95 | 2.39 | 2.4 |
| Stores propose every 3.3 ms | 0.92 | 0.49 | 0.64 | 2.08 | 3.8 |
| Gateways read every 3.3 ms | 0.71 | 0.39 | 0.84 | 1.94 | 4.2 |
| Both, the stores 0.9 ms later | 0.71 | 0.37 | 0.71 | 1.89 | 5.0 |
| Gateways read every 4 ms | 0.74 | 0.38 | 0.75 | 1.89 | 4.6 |
| Gateways read every 5 ms | 0.68 | 0.32 | 0.62 | 1.65 | 5.2 |

| 250 edits/s without bursts | Gateways | Hosts | Stores | All | p50 (ms) |
|---|---|---|---|---|---|
| No wait | 0.23 | 0.15 | 0.30 | 0.73 | 1.5 |
| Gateways read every 3.3 ms | 0.23 | 0.14 | 0.31 | 0.73 | 3.4 |
| Stores propose every 3.3 ms | 0.22 | 0.14 | 0.26 | 0.65 | 3.4 |
| No probes of CPU pressure | 0.23 | 0.15 | 0.29 | 0.70 | 1.4 |

The gateway gains most, because cursors wait too, and because a socket that is not watched wakes nobody. The first default was 3 ms, to stay near the 2 ms that the median may rise.
At 250 edits/s a loop has about one read per period and gains nothing, so it delays only from two. Near saturation the period does no harm: with `small-rooms` at
16,000 edits/s, the servers used 2.42 cores with it and 2.50 without, at a p99 of 36 and 38 ms.

The stores' period is `--commit-period`. It is off by default, because the two waits add up. It should suit a fleet whose many gateways stay below two reads per period,
or whose clocks differ by more than a period. Neither period was measured on a fleet.

## Result

Whole runs of 7 s, alternated.

| `studio` | Build | CPU per edit (µs) | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 250 edits/s | aa4d36d | 4,479, 3,910, 3,911, 4,579 | 2.2, 1.7, 1.7, 2.5 | 10, 5.1, 4.2, 9.3 |
| | 9babaa2 | 2,708, 3,103, 4,513, 2,641 | 1.4, 1.7, 3.3, 1.3 | 3.8, 4.4, 11, 3.9 |
| 2,000 edits/s | aa4d36d | 1,265, 1,293, 1,296 | 2.7, 2.6, 3.6 | 40, 30, 30 |
| | 9babaa2 | 1,059, 1,118, 1,060 | 3.9, 7.6, 4.4 | 36, 60, 31 |

The medians fell by 31% and 18%. At 2,000 edits/s, 30766f8 without a read period gained little: 1,170, 1,188 and 1,223 µs against 1,265, 1,236 and 1,144.
A likely cause is that on this loaded machine aa4d36d already batches under CPU pressure. The p99 of those runs was 38, 43 and 60 ms against 36, 24 and 16, which is unexplained.

Two edits are 4 ms apart on average at 250 edits/s, so a wait of 2 ms cannot form batches. What remains there is one wake-up and one packet per hop, and three syncs per commit.

## Left out

- **Syncs through io_uring** would save the helper's wake-up, which is 915 of about 9,500 per second at 250 edits/s. The kernel runs a sync in a worker thread, so it would probably wake as many.
- **Syncing on only two replicas at once** would save up to a third of the syncs, but every commit would then wait for the slower of two given disks.
- **Fewer timers.** Timers and timeouts cause about 1,400 of those wake-ups, and the largest group, the 400 probes of CPU pressure, costs 0 to 5%.

## Two mechanisms measured alone

| The stores' delays of 1 ms under CPU pressure | Stores (cores), with them | Without |
|---|---|---|
| `small-rooms` at 16,000 edits/s, 24 windows each | 0.77 | 0.81 |
| The same with a read period | 0.72 | 0.76 |
| `studio` at 10,000 edits/s, 5 windows each | 0.97 | 1.00 |
| The same with a read period | 0.91 | 0.87 |

They save 5% of the stores' time in the longer comparison, at the same latency, and stay.

| A host on three CPUs, with 0.6 cores of 5 ms turns | The other rooms' p99 (ms) |
|---|---|
| With [CPU reservations](turn-scheduler.md) | 5.6, 5.3, 7.2, 7.0 |
| Without | 7.4, 7.0, 6.9, 5.8 |
| Without the costly rooms | 2.5, 6.7, 5.1, 5.5 |

This shows no clear gain, but the last row varies by more than the effect. Reservations halved that p99 for a host with eight cores
on Linux 6.18, so they stay until `bench/handlers.sh` on a quiet machine says otherwise.

## On a quiet machine

Each value is one run on 32 otherwise idle cores, alternating with the other build.

| | aa4d36d | 085aaf2, with a read period of 3 ms |
|---|---|---|
| µs per edit at 250 edits/s | 3,548, 3,587, 3,766 | 3,075, 3,002, 2,958 |
| The same at 2,000 edits/s | 1,433, 1,429, 1,400 | 1,075, 960, 982 |
| p50 at 2,000 edits/s (ms) | 2.9, 2.8, 2.4 | 3.7, 3.4, 3.5 |

| `bench/moves.sh deploy`, edits that met a move | 68dc7b1, before the read period | eac81ce, with it |
|---|---|---|
| p50 (ms) | 3.0, 4.4, 3.1 | 5.3, 5.4, 5.2 |
| p99 (ms) | 7.8, 17.9, 8.8 | 13.3, 11.5, 11.0 |

The hypervisor disturbed the runs with 17.9 and 13.3 ms. **The read period is therefore off by default.** That p99 is the figure that matters most, and the period
raised it by a third. It would also have improved the ratio to the usual p99, but only by making the usual one worse.

Without it, at 261c0d3, an edit cost 2,785, 2,964 and 2,774 µs at 250 edits/s, against 3,855, 3,615 and 3,810 for aa4d36d. At 2,000 edits/s it cost 1,290, 1,316 and 1,326, against 1,400, 1,423 and 1,357.
