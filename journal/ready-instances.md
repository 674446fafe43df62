# Moving a room with its instances

## Problem

A move copied the key cache, but `New` ran at the first event after the switch. With 2 ms in `New`, a deploy
raised p99 from 8 ms to 3.3 s on 36ae850. The benchmark hid that: it counted only the edits in flight during the switch,
under 100 of 50,000, and reported 15 ms. The first edit after a move now counts too.

The source paced moves by the store's latency. That signal cannot see a target whose cores are busy with `New`.

## Options

| When `New` runs | Result |
|---|---|
| At the first event | An edit waits for it, and for those of all other rooms that just moved |
| After the switch, without an event | Most rooms are ready before their next edit. A busy room still waits |
| **Before the switch, on the copied cache, and after it if that failed** | The room serves on the source meanwhile |

The third needs care, because an instance is derived from state that the source still changes. The target discards
a speculative instance when a later write could have changed it, and tries at most three times. A speculative `New`
commits nothing. The second option is thus the fallback of the third; it was not measured alone.

## Pacing

| Policy | Why it went or stayed |
|---|---|
| A window at the source, adapted to the store's latency | It never beat a fixed rate ([drain-pacing.md](drain-pacing.md)), and several sources add up at one target |
| A deadline for the drain, and a timeout for each step | Under load they abandoned moves, which turned a slow drain into a mass wake |
| **A fixed maximum at the source, and admission by the target** | A move counts from its admission until its room is ready, so a slow store, loop or constructor lowers the rate of all sources |

The target admits as many moves as its workers can construct in 8 ms. A longer queue would let edits on the source invalidate
the instances. SIGTERM to several hosts at once needs no rule of its own.

## Measurements

One run at an intermediate build: `costly-handlers` moved 4,659 rooms per second, and the edits that met a move had p99
24.8 ms, against 13.7 before the deploy. docs/performance.md has the final figures.

After the load of that run, the generator read all 39,000 rooms, and 260 sockets closed; see [mass-wakes.md](mass-wakes.md#wakes-under-the-handoff-deadline).

## What raises p99 during a deploy

A traced build of 0899861 logged each callback above 1.5 ms, and each edit's stages, on an idle 32-core machine. The designs alternated in one
run of `deploy`, in windows of 6 s. Values are p99 in ms, except the last column.

| Design | Met a move | All edits | Event to commit | Commit | Log sync | Hosts' time in long iterations (ms/s) |
|---|---|---|---|---|---|---|
| No moves | | 8.0 | 3.2 | 3.7 | 1.5 | 1 |
| **Unchanged** | 8.4, 8.7 | 9.1, 9.1 | 4.9, 4.3 | 5.1, 4.8 | 1.9, 1.9 | 49, 54 |
| A new host collects no garbage below 200 MiB | 10.4, 6.9 | 13.7, 9.7 | 8.4, 5.8 | 4.9, 4.1 | 2.0, 1.7 | 14, 15 |
| Also no copy of a cache above 256 KiB | 8.0, 7.6 | 9.0, 9.1 | 4.6, 4.4 | 4.5, 4.4 | 1.8, 1.8 | 14, 17 |

Gateways had 5 to 11 ms/s of long iterations, and stores 9 to 13. Collections of the target's growing heap cause two thirds of the hosts', but
removing them gained no latency. The bound on the copy would make a large document decode after the switch. Neither was kept. Huge pages for
the heap were worse on a busy machine: single imports then took up to 16 ms.

With `costly-handlers`, constructors compete with the stores and gateways for the same 8 cores. One deploy each:

| Design | Met a move: p50, p99 | Commit: p50, p99 |
|---|---|---|
| No moves (all edits) | 4.6, 14.5 | 2.5, 8.1 |
| Admission for all cores, 4,200 moves/s | 13.3, 26.9 | 6.7, 13.5 |
| The same without batching under CPU pressure | 11.5, 37.1 | 4.5, 16.6 |
| Admission for a quarter of the cores | 9.2, 21.5 | 4.5, 10.7 |

A quarter halved the rate of moves on a smaller cluster, which leaves no margin to 2,000 per second. Admission now counts half of the cores;
its gain has not been measured by itself.

## The stages of the slowest edits

A traced build of f6b3ac2 recorded when each edit passed each stage, on an idle 32-core machine. Designs alternated in windows of 3 to 7 s. The stages
are means in ms over the edits between the 97.5th and 99.8th percentiles of `deploy`. Batching delays were off here, and the measured pressure was zero.

| Edits | p99 | To the host | Turn and loads | Commit | To the clients |
|---|---|---|---|---|---|
| Without moves | 5.0 | 1.1 | 0.4 | 2.5 | 1.0 |
| All, from the first move on | 6.4 | 1.1 | 0.7 | 3.5 | 0.9 |
| Those that met a move | 7.1 | 1.6 | 1.1 | 3.3 | 0.8 |

Only 18% of the last row waited for a transfer, and 1 to 6% for a load. Most of the increase is common to all edits, and is in the commit.
Other windows without moves had a p99 of 4.6 to 7.1 ms, so a short baseline can change the ratio more than any design below did.
Hosts spend 45 ms/s in iterations above 1 ms, against 4 without moves. In a profile, nearly half of that is in a host's first 200 ms, and page faults,
imports and collections are its largest parts.

| Design | p99 of edits that met a move (ms) |
|---|---|
| **Unchanged** | 7.2, 7.1 |
| No collections on hosts | 7.3 |
| No copy of a cache above 256 KiB | 6.6 |
| `GOMAXPROCS=4` for all servers | 6.3 |
| *On a second machine:* a room keeps its idle time, so that it hibernates during consecutive deploys (185b353, reverted) | 7.6 |
| That, the bound on the copy, and moves that start every 1 instead of 4 ms | 7.9 |
| That, and four instead of two rounds in flight per shard | 7.9 |

Fewer processors help, probably because a collection otherwise occupies every CPU of the shared machine. As a default, that would limit the application's own goroutines.
On ten CPUs of a busy machine, moves that start every 32 ms and a prefaulted heap gained nothing. Every 12 ms lowered the p99 from 9.2 to 6.8 ms, but not the p90.

With `costly-handlers`, 70 to 90% of the slowest edits that met a move woke a hibernated room. They need a load and a constructor, while the CPU pressure is near 1.

| Design | Moves/s | p99 of edits that met a move (ms) |
|---|---|---|
| Admission for half of the cores | 3,800 | 25.6 |
| **Down to a quarter at full pressure** | 2,840 | 19.0 |
| Down to an eighth | 2,870 | 19.0 |
| A fixed rate | 2,415 | 19.9 |

Halving the limit itself (0ba85cd) also halved its minimum, and a starved host then took only about 200 rooms per second. Pressure now scales the measured
construction time before that is capped, which keeps the minimum.

## When every room is awake

In `awake-deploy`, all 39,000 rooms need a `New` of 2 ms. The goal is 2,000 moves per second on eight cores for all servers, with a p99 within 25 ms.

**The limit.** Edits use about 2.5 cores, and a move costs about 2.7 ms in all roles together. 2,000 moves per second therefore need about 7.9 of the 8 cores, while the p99 without any move is already 16 to 20 ms.
Above 65% of the cores, every loop on the machine counts as starved and lengthens its period, which is most of the latency that faster moves add.

**The cause of the idle cores.** A move counted against the target's limit of 8 to 16 from its admission to the end of its transfer. That is several polls and a commit, for 2 ms of construction.

Each row is one run of a shortened workload, with up to three clusters side by side on 32 cores. The host withheld at most 7 s of CPU time, or 41 s in the rows with an asterisk.

| Design | Moves/s | Edits that met a move: p50, p99 (ms) |
|---|---|---|
| Before | 570 | 11, 19 |
| A move stops counting once its instances are ready | 940 | 15, 27 |
| That, with the limit halved at full starvation instead of full pressure | 1,020 | 17, 29 |
| That, quartered instead | 930, 890 | 15, 27 |
| A scheduler lane of six workers for these constructors, and three times the limit | 1,270 | 20, 33 |
| That lane, and twelve times the limit* | 1,430 | 28, 76 |
| That lane and six times the limit, counting until the end* | 970 | 22, 40 |
| That lane and three times the limit, while no loop reacts to starvation | 1,400 | 15, 31 |

Every gain in rate cost latency. The fourth design also took `costly-handlers` from 2,800 to 4,000 moves per second, and its p99 from 32 to 37 ms, although that workload needs no more speed.
**A move therefore stops counting early only while the host is not starved.** It then takes idle cores, and a busy machine behaves as before.

**Constructors on threads with a nice value** of 5 to 19, whose time counted as idle, kept the median at 14 to 21 ms. They moved only 800 to 1,080 rooms per second, probably because each constructor needs two further thread switches.
In a run in which the host withheld 174 s, their p99 was 690 ms against 160 ms. These runs were all disturbed, and the design was dropped without a clean one.

The last row suggests the next step: a loop should not count as starved because of work that could wait. Only the host knows which work that is, so this would help where hosts have their own machines.

### The chosen design

The old and new builds ran on 32 cores, with 22 s of load. The three pairs on eight cores alternated beside two other clusters, and the host withheld 15, 8 and 3 s. The other pairs ran once, side by side.

| Workload | Server cores | Moves/s before | After | p99 of edits that met a move, before (ms) | After |
|---|---|---|---|---|---|
| `awake-deploy` | 8 | 610, 560, 590 | 730, 840, 920 | 22, 28, 26 | 36, 34, 26 |
| `awake-deploy` | 14 | 1,070 | 2,580 | 18 | 22 |
| `costly-handlers` | 8 | 3,080 | 3,230 | 29 | 31 |

The goal is **missed** on eight cores, where the gain in rate still costs latency. It is met on 14. `costly-handlers` exceeded its 25 ms with both builds; the reason was not examined.
