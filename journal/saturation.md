# Awake moves, and when a machine counts as saturated

This continues [ready-instances.md](ready-instances.md#when-every-room-is-awake) and [loop-period.md](loop-period.md#starvation).

## Problem

`awake-deploy` moved 730 to 920 rooms per second on eight server cores, and 30% of the CPU time stayed idle. The goal is 2,000 per second, with a p99 within 25 ms.
**The goal is still missed.** Two designs were built and reverted, so no behavior changed.

## Method

Three clusters ran side by side on 32 virtual EPYC cores, each with eight for its servers and two for its generators. They shared one disk, and the checker was on.
**Short runs** have 18,000 rooms, and the same edits and costs. Each value is one run. A throwaway build read its variant from the environment.
Runs in which the hypervisor withheld over a tenth of the CPU time are left out: there, every variant moved 390 to 840 rooms per second, with a p99 of 90 to 400 ms.

## The roofline

| Work | Cores |
|---|---|
| `New`: 2,000 per second of 2 ms | 4.0 |
| Handlers: 4,000 edits per second of 200 µs | 0.8 |
| The runtime without moves: the CPUs are 35% busy, less the handlers | 2.0 |
| The runtime during the fastest deploy: 88% busy at 1,630 moves per second, less constructors and handlers | 3.0 |

2,000 moves per second therefore need at least 7.8 of the 8 cores. Each of the three drains also follows a pause of 0.15 to 0.35 s, in which the next host starts.
The limit is about 2,050 per second **with no idle time at all,** while the p99 without any move is already 15 ms at 35%.
An edit passes about eight threads in turn, and each may wait for a constructor. In all variants at ordinary priority, the p99 passed 25 ms at about 85% busy, or 1,500 moves per second.

Constructors and handlers are 72% of the hosts' profile, and no step of a move has 2%. Stores take one core with or without moves. No bookkeeping is left whose removal would close the gap.

## What paced the moves

The constructors took the machine above 65% busy, where its loops count as starved. That had two effects:

1. The target held each move's admission until its transfer had committed. The deploy thus regulated itself to 70% busy.
2. Every loop on the machine lengthened its period from 3 towards 6 ms. That made each admission last longer, and added 2 to 3 ms to every edit.

| Short runs | Moves/s | Edits that met a move: p50, p99 (ms) | CPUs busy |
|---|---|---|---|
| Before | 810 | 11.7, 23 | 70% |
| No loop ever counts as starved | 1,290 | 10.6, 21 | 81% |
| That, with 32 admissions and four workers for constructors | 1,480 | 10.4, 26 | 84% |
| That, and a kernel time slice of 20 ms during a constructor, so that other threads preempt it | 1,460 | 10.8, 24 | 84% |
| That, with 64 admissions and five workers | 1,630 | 12.0, 30 | 88% |
| Starvation as before, 32 admissions and two workers | 620 | 9.2, 20 | 68% |
| The same with four workers | 1,530 | 13.1, 28 | 84% |
| No starvation, 64 admissions, and constructors under `SCHED_IDLE` | 1,150 | 8.6, 18 | 87% |
| *With 3 to 5% of the CPU time withheld:* before | 630, 540 | 12, 29; 15, 32 | 71% |
| Admission always ends when the instance is ready | 850 | 14, 31 | 75% |
| 24 admissions, four workers and the long time slice | 1,230 | 16, 38 | 84% |
| 64 admissions and eight workers | 1,640 | 25, 62 | 91% |

- **`SCHED_IDLE`** gives the lowest latency, but not the rate. Without a privilege, a thread cannot leave that policy, and Go's collector waits for a thread that gets no CPU. It was dropped.
- **The long time slice** gained 2 ms in the only direct pair, and needs Linux 6.12. One pair does not justify two system calls per constructor.
- **A limit on workers** lies on the same line of rate against latency as a limit on admissions, so it would be a second mechanism for nothing.
- **Wrong guess: that the pauses between drains matter.** They are 2% of a full run.

## A second threshold

**Saturation** is starvation as far as the CPUs are 85 to 95% busy. The commit "Lengthen the period and slow moves only on saturated CPUs" used it for both effects.
Join permits and the turn delay of loops with many events kept the old signal. These runs have all 39,000 rooms. The hypervisor withheld 26, 2 and 1 s of CPU time.

| `awake-deploy` | Moves/s | Edits that met a move: p50 (ms) | p99 |
|---|---|---|---|
| **Unchanged** | 790, 860, 890 | 12.5, 11.4, 11.3 | 26, 23, 22 |
| With saturation | 1,080, 1,220, 1,240 | 11.4, 10.4, 10.2 | 27, 22, 23 |
| That, and the admission limit halves with saturation instead of pressure | 1,310, 1,370, 1,420 | 12.4, 11.1, 11.0 | 30, 26, 25 |

That is 40% more moves at the same p99. Other workloads paid for it. Both builds ran at the same time, except in the whole `mesh`.

| Workload | Measurement | Unchanged | With saturation |
|---|---|---|---|
| `costly-handlers` with 24,000 rooms | Moves/s; p99 of edits that met a move (ms) | 2,590; 33 | 2,890; 32 |
| A quarter of `mesh` on four cores | µs per edit | 2,350, 2,110 | **2,460, 2,240** |
| | p50; p99 (ms) | 16, 13; 69, 35 | 14, 10; 112, 33 |
| The same on three cores | p50; p99 | 24; 133 | 16; 111 |
| On two cores | p50; p99 | 116, 80; 295, 422 | 114, 103; 455, 459 |
| The whole `mesh`, with 5 and 22 s withheld | µs per edit; p99 | 3,380; 43 | **3,490; 152** |
| `host-crash` | p99 of edits that met a move | 430, 532, 639, 532 | **582, 762, 754,** 459 |
| `small-rooms` at 16,000 and 26,000 edits/s | p99 | 34, 92 | 40, 68 |
| `overload-3x`, `overload-handlers`, with a settle timeout of 5 s | Closed sockets | 625, 219 | 399, 238 |

The third variant of the first table also took `costly-handlers` from 33 to 37 ms, in one run.

These are few runs, but the tails were worse in most of those with a deploy of many hosts or a crash. The likely reason is that the longer period from 65% on keeps the slack which such a burst needs.
The main job's tail matters more than the duration of a deploy, so the period's part was reverted.

**Saturation for admission alone** leaves every loop as it was:

| | Moves/s before | After | p99 before (ms) | After |
|---|---|---|---|---|
| One short run | 990 | 1,190 | 22 | 22 |
| 4,500 rooms and 1,600 edits/s, alternately on four CPUs of a shared machine | 540, 630, 490 | 700, 620, 610 | 24, 24, 28 | 30, 27, 28 |

That only moves along the line of rate against latency, and would miss both halves of the goal instead of one. It was reverted too.

## What is left

The period is lengthened by work that could wait, and only the host knows which work that is. With hosts on machines of their own, gateways and stores would not see the constructors at all. That was not measured.
