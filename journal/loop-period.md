# One adaptive period per event loop

[prompt-input.md](prompt-input.md) changes which input waits, the length, and when a loop has a period.

## Problem

In 0.5.0, an edit with its cursors cost 3.2 ms of server CPU time in a cluster of many lightly loaded processes, 1.3 ms in `studio` at 2,000 edits/s, and 0.24 ms at saturation.
The difference is wake-ups, packets and syncs that serve one message each ([wake-ups.md](wake-ups.md)). Five mechanisms formed batches, and none of them by default at ordinary load:
`--read-period`, `--commit-period`, and under CPU pressure a pause in every loop, two delays in stores and the host's turn delay ([batching.md](batching.md)).
Pressure is late timers, so those delays also applied when a hypervisor withheld CPU time and half of the cores were idle.

The goals were half of 0.5.0's CPU time for at most 8 ms more at the median, a p99 of 20 ms for edits that meet a move, no delay on an idle cluster, and no loss at saturation.

## Method

Unless a table says otherwise, its figures are from an otherwise idle 32-core virtual machine (AMD EPYC), with four clusters at once on eight CPUs each, runs of 4 to 5 s, and the checker on.
Each value is one run. A throwaway build read its variant from the environment. `studio` has 2,000 edits/s on four server cores. "Quarter mesh" is a quarter of `bench/workloads/mesh.yaml`'s
load on 10 gateways, 12 hosts and 3 stores, so each loop has about the same rate. Sets during which the hypervisor withheld more than half a core are left out.

## What waits

| Variant | Quarter mesh (µs per edit) | p50 (ms) | `studio` (µs) | p50 (ms) |
|---|---|---|---|---|
| 0.5.0 | 3,223, 3,246 | 2.6, 3.0 | 1,325, 1,316 | 3.1, 5.6 |
| Gateways read clients every 8 ms, and nothing else waits | 2,534 | 6.7 | 1,094, 995 | 7.9, 7.8 |
| The same every 6 ms, and 1.5 ms in every loop | 2,456 | 9.2 | 1,022 | 10.2 |
| 2 ms in every loop, for sockets, posts and timers | 2,197, 2,325 | 11.0, 11.4 | 861, 821 | 11.1, 11.0 |
| The same with the roles' phases on the wall clock | 2,174 | 12.0 | 860, 777 | 12.0, 11.9 |
| 2 ms for sockets and timers | 2,420 | 9.2 | 953 | 9.6 |
| The same with phases | 2,361 | 8.8 | 915, 910 | 9.7, 9.6 |
| 2 ms for sockets only | 2,481 | 9.3 | 986, 973 | 9.6, 10.8 |
| 2.5 ms for sockets and timers | 2,249 | 11.4 | 886, 842 | 11.4, 11.3 |
| 4 ms in gateways, 1 in hosts and 2 in stores | 2,127 | 11.9 | 917 | 13.6 |
| 4 ms in gateways and hosts, and 1 in stores, with phases | 2,016 | 13.4 | 750 | 13.6 |

**All variants lie near one line:** each millisecond at the median saves about 4% of 0.5.0's CPU time. The choice was therefore made by what else each one affects.

- **Only sockets wait.** A result from a worker must not, or a room with costly turns would run one per period. The gateway's write pacing needs exact timers, and the failure detector measures their lateness.
  Letting the log's sync wait too saved 13 to 17% of all CPU time for 2 ms, but delayed every load from disk, and raised a deploy's p99 from 22 to 30 ms.
- **The read period is gone.** It is a little above the line, but ends at a fifth: a gateway's wake-ups for its hosts' packets and the stores' cost remain.
  **Wrong guess: that one wait at the first hop is enough.** Its batch spreads out over a millisecond or two, which is time enough for each later loop to wake once per packet.
- **Phases stay,** for 2 to 6% at the same median. **Wrong guess: that they would cut the four periods of an edit to one or two.** An edit goes there and back between each pair of roles,
  and such a round trip takes a whole period at any phase. They probably help because all stores poll together, so that one leader's entries share a follower's sync with another's.

## When a loop has a period

| Signal | Why not |
|---|---|
| The machine's load | A fleet's machines are mostly idle, and one client that waits for each reply makes a four-core machine a quarter busy too |
| The loop's utilization | It is low in `mesh`, which needs the saving most |
| The loop's event rate alone | One client that waits for each reply causes 2,000 events/s, and would settle at the threshold |
| **The event rate, and the number of distinct rooms or clients** | Chosen |

The first three were rejected by reasoning, and not built. Clients that wait for each reply, on four shared cores of a busy machine, one run each:

| Rooms x senders | 1 x 1 | 8 x 1 | 64 x 1 | 16 x 4 | 500 x 1 |
|---|---|---|---|---|---|
| 0.5.0 (edits/s) | 2,060 | 8,650 | 17,700 | 18,100 | 44,000 |
| With the period | 1,940 | 8,200 | **8,660** | 22,300 | 40,800 |

Clients that are enough for a period, but too few to saturate the cluster, lose half of their rate. That is the cost of any added latency, and no local signal tells them from independent senders.

## Starvation

Lateness cannot tell a full machine from steal time. A loop is now **starved** only as far as it has CPU pressure and its CPUs are 65 to 85% busy, or its cgroup is throttled.
It reads idle time and not busy time, which the kernel samples at ticks that can be in phase with the period. The threads' run-queue time was rejected, because loops that poll together raise it on an idle machine.

**Wrong guess: that a longer period replaces the host's turn delay.** That delay was deleted, and then restored. At saturation all variants use the same CPU time, because batches grow until the load fits, so latency decides.

| `small-rooms`, p50 and p99 (ms) | 24,000 edits/s | 27,000 | 30,000 |
|---|---|---|---|
| 0.5.0 | 36, 73 | 35, 73; 36, 113 | 49, 156; 55, 166 |
| No turn delay, and a period of up to 4 ms | | 52, 147 | 68, 223 |
| Up to 6 ms | 41, 90 | 39, 89; 56, 154 | 77, 217 |
| Up to 8 ms | 41, 91 | 53, 128; 60, 150 | 77, 184 |
| Up to 10 ms | | 61, 124 | 71, 201 |
| The turn delay, and up to 4 ms | 40, 97 | 47, 92; 50, 109 | 59, 166 |

A saturated loop already has dozens of events per millisecond, so its wake-ups are cheap. What remains is the cost per commit and per socket write, which only events of one room share.
The turn delay gives a room 25 ms for that at one hop, where a period costs four times its length. A starved loop therefore aims at a fixed number of events per poll, with a period of 1 to 6 ms.
The stores' two delays under pressure stay deleted.

| `small-rooms`, p50 and p99 (ms) | 18,000 edits/s | 24,000 | 27,000 | 30,000 |
|---|---|---|---|---|
| 0.5.0 | 28, 43; 24, 39 | 32, 57; 30, 49; 29, 44 | 32, 59; 31, 49 | 34, 62; 31, 58 |
| 24 events, without the turn delay | | 21, 78 | 42, 176 | |
| 24 events, with it | 19, 34; 18, 34 | 23, 41; 24, 46; 23, 46 | 32, 70; 29, 58 | 35, 81; 28, 51 |
| 12 events, and at least 0.5 ms | | 22, 44 | 33, 81 | |
| **48 events** | | 23, 39 | 27, 56 | |

Without the turn delay, an edit also cost 12 to 14% more there. With few events per loop, it is the other way round, so a host with a period above 3 ms delays no turn:

| Quarter mesh on two server cores, one run each | µs per edit | p50, p99 (ms) |
|---|---|---|
| 0.5.0 | 1,470 | 164, 418 |
| The turn delay, and at most 2 ms | 1,468 | 90, 256 |
| The turn delay, and up to 6 ms | 1,462 | 65, 190 |
| **Up to 6 ms alone** | 1,367 | 28, 77 |

In the next table, `steal-cpu` stops all servers for 40% of the time, in bursts of 10 ms (20 for the mesh). No socket closed. An edit of `small-rooms` costs 4 to 12% more than in 0.5.0, which waited while CPUs were idle.

| p50, p99 (ms) | `small-rooms`, 5,000 edits/s | 8,000 | 12,000 | Quarter mesh |
|---|---|---|---|---|
| 0.5.0 | 33, 74; 34, 75 | 37, 82 | 43, 97; 43, 95 | 22, 100 |
| With the period | 16, 46; 15, 45 | 20, 58 | 26, 86; 29, 80 | 21, 91 |

Stops by SIGSTOP look like idle time, so they cause no starvation. Neither real steal time nor a cgroup's quota was measured; unit tests cover their counters.

## The length

These are single clusters on all 32 cores, with `bench/workloads/deploy.yaml` shortened to 7 s of deploys. The build includes other changes since 0.5.0.

| | µs per edit | All edits: p50, p99 (ms) | Edits that met a move: p99 (ms) |
|---|---|---|---|
| 0.5.0 | 1,739, 1,710 | 2.9, 7.8; 2.5, 6.2 | 9.2, 7.6 |
| 1.5 ms | 1,220 | 8.5, 15 | 16.6 |
| **2 ms** | 1,086, 991 | 10.5, 17; 10.1, 16 | 18.7, 17.9 |
| 2 ms, and timers of 8 ms or more expire at a poll | 1,011 | 10.4, 16 | 18.7 |

With two such clusters on 16 CPUs each, that p99 was 14 ms for 0.5.0, 22 with 2 ms, and 30 with 2.5 ms. So 2 ms uses up both latency limits.
**Wrong guess: that moves would need an exemption for their extra hops.** An edit that meets a move has the same median as the others.
Rounding timers saved 0 to 5% in the other workloads too, and was left out because the failure detector would have to deduct it.

In `hot-room`, the period saved 6% of the CPU time. It raised p50 from 19 and 20 ms to 22 and 24, and p99 from 45 and 46 ms to 46 and 60.

## Keeping the period out of other signals

- **Link delay.** A probe carries its sender's period, and both ends' periods are deducted from a round trip, down to the shortest one seen. Deducting them from every sample would lower that minimum, and restore the excess.
  A real queue is underestimated by up to two periods. A node of 0.5.0 ignores the field, and sees up to one period of delay.
- **CPU pressure and the loop's delay** measure timers, which do not wait. The pressure's probe expires at a poll, so it needs no wake-up of its own.

## Result

[Performance](../docs/performance.md) has three alternating runs of one cluster at a time, which include the cheaper commits and presence of the same release. The hypervisor withheld up to 0.7 cores, most in 0.5.0's first run.
`studio` costs 45% of 0.5.0's CPU time by medians, for 7 ms more at the median. **`mesh` costs 65%, and misses the goal of half;** its p99 fell from 38-51 ms to 14-15.
There, gateways still use 1,050 µs per edit and hosts 820, against 1,720 and 1,070. Each of their 1,800 links carries under three edits per second, so a period saves wake-ups but hardly any packets.
That explanation was not checked with a profile. A longer period would exceed the latency limits.

## The whole of `mesh`

`bench/run.sh mesh --duration 40s` ran alternately on 32 idle Xeon cores, with its 90,000 rooms and its deploy. The new build is ec10a8a5, which also has the other savings of this release.

| | 0.5.0 | ec10a8a5 |
|---|---|---|
| All servers, µs per edit | 3,143, 2,815, 3,120 | 2,473, 2,448, 2,401 |
| p50 (ms) | 4.5, 1.1, 1.3 | 10.0, 10.0, 9.7 |
| p99 | 114, 18, 23 | 71, 86, 34 |
| p99 of the edits that met a move | 207, 27, 28 | 86, 102, 42 |

That is 0.77 to 0.87 of the CPU time, not the 0.65 of the short runs without a deploy, and the tail is worse in two of three pairs. Neither has been traced. No socket closed.
On another machine, whose hypervisor withheld 5 to 12 cores, five of six runs exceeded their time limit. Of those that reached the end of their load, 0.5.0's last progress lines showed 4,303 and 8,363 closes, and the new build's 0 and 12.
