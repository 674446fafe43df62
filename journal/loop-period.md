# One adaptive period per event loop

## Problem

In 0.5.0, an edit with its cursors cost 3.2 ms of server CPU time in a cluster of many lightly loaded processes, 1.3 ms in `studio` at 2,000 edits/s, and 0.24 ms at saturation.
The difference is wake-ups, packets and syncs that serve one message each ([wake-ups.md](wake-ups.md)). Five mechanisms formed batches, and none of them by default at ordinary load:
`--read-period`, `--commit-period`, and under CPU pressure a pause in every loop, two delays in stores and the host's turn delay ([batching.md](batching.md)).
Pressure is late timers, so those delays also applied when a hypervisor withheld CPU time and half of the cores were idle.

The goals were half of 0.5.0's CPU time for at most 8 ms more at the median, a p99 of 20 ms for edits that meet a move, no delay on an idle cluster, and no loss at saturation.

## Method

Unless a table says otherwise, its figures are from an otherwise idle 32-core virtual machine (AMD EPYC), with four clusters at once on eight CPUs each, runs of 4 to 5 s, and the checker on.
Each value is one run. A throwaway build read its variant from the environment. `studio` has 2,000 edits/s on four server cores. "Quarter mesh" is a quarter of `bench/workloads/mesh.yaml`'s
load on 10 gateways, 12 hosts and 3 stores, so each loop has about the same rate. Runs during which the hypervisor withheld more than one core are left out, except where marked *.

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
  Letting the log's sync wait too saved 13 to 26% of all CPU time for 2 ms, but delayed every load from disk, and raised a deploy's p99 from 22 to 30 ms.
- **The read period is gone.** It is a little above the line, but ends at a fifth: a gateway's wake-ups for its hosts' packets and the stores' cost remain.
  **Wrong guess: that one wait at the first hop is enough.** Its batch spreads out over a millisecond or two, which is time enough for each later loop to wake once per packet.
- **Phases stay,** for 2 to 6% at the same median. **Wrong guess: that they would cut the four periods of an edit to one or two.** An edit goes there and back between each pair of roles,
  and such a round trip takes a whole period at any phase. They probably help because all stores poll together, so that one leader's entries share a follower's sync with another's.

## When a loop has a period

| Signal | Why not |
|---|---|
| The machine's load | A fleet's machines are a tenth to a quarter busy, and one client that waits for each reply makes a four-core machine a quarter busy too |
| The loop's utilization | It is 10 to 20% in `mesh`, where the saving is largest |
| The loop's event rate alone | One client that waits for each reply causes 2,000 events/s, and would settle at the threshold |
| **The event rate, and the number of distinct rooms or clients** | Chosen |

The first three were rejected by reasoning, and not built. Clients that wait for each reply, on four shared cores of a busy machine, one run each:

| Rooms x senders | 1 x 1 | 8 x 1 | 64 x 1 | 16 x 4 | 500 x 1 |
|---|---|---|---|---|---|
| 0.5.0 (edits/s) | 2,060 | 8,650 | 17,700 | 18,100 | 44,000 |
| With the period | 1,940 | 8,200 | **8,660** | 22,300 | 40,800 |

Between about 50 and 300 such clients, the period halves their rate. That is the cost of any added latency, and no local signal tells them from independent senders.

## Starvation

Lateness cannot tell a full machine from steal time. A loop is now **starved** only as far as it has CPU pressure and its CPUs are 65 to 85% busy, or its cgroup is throttled.
It reads idle time and not busy time, which the kernel samples at ticks that can be in phase with the period. The threads' run-queue time was rejected, because loops that poll together raise it on an idle machine.

**Wrong guess: that a longer period replaces the host's turn delay.** That delay was deleted, and restored an hour later. At saturation all variants use the same CPU time, because batches grow until the load fits, so latency decides.

| `small-rooms`, p50 and p99 (ms) | 24,000 edits/s | 27,000 | 30,000 |
|---|---|---|---|
| 0.5.0 | 36, 73 | 35, 73; 36, 113 | 49, 156; 55, 166 |
| No turn delay, and a period of up to 4 ms | | 52, 147 | 68, 223 |
| Up to 6 ms | 41, 90 | 39, 89; 56, 154 | 77, 217 |
| Up to 8 ms | 41, 91 | 53, 128; 60, 150 | 77, 184 |
| Up to 10 ms | | 61, 124 | 71, 201 |
| The turn delay, and up to 4 ms | 40, 97 | 47, 92; 50, 109 | 59, 166 |

A saturated loop already has dozens of events per millisecond, so its wake-ups are cheap. What remains is the cost per commit and per socket write, which only events of one room share.
The turn delay gives a room 25 ms for that at one hop, where a period costs four times its length. A starved loop therefore aims at 24 events per poll, with a period of 1 to 6 ms.
The stores' two delays under pressure stay deleted.

## Keeping the period out of other signals

- **Link delay.** A probe carries its sender's period, and both ends' periods are deducted from a round trip, down to the shortest one seen. Deducting them from every sample would lower that minimum, and restore the excess.
  A real queue is underestimated by up to two periods. A node of 0.5.0 ignores the field, and sees up to one period of delay.
- **CPU pressure and the loop's delay** measure timers, which do not wait. The pressure's probe expires at a poll, so it needs no wake-up of its own.
