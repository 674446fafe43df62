# The full fleet after the work on slow machines

**Question.** The full run of 0.5.0 closed 8,370 sockets in its deploy, nearly all on one starved gateway machine, and 3,798 outside a cut zone.
[Overload levels](slow-gateways.md), the [takeover margin](takeover-margin.md) and the loop period remove those closes in the simulator and on one machine.
Do they on 252 machines, of which some are starved in ways that nobody chose? And where does an edit's time go at that size?
No smaller cluster answers that: a slice has too few machines to contain a starved one of each role, and a sixth of the links.

**Answer.** No. The run of 19a2a38d failed. The zone cut closes a hundredth of what it did, but starved gateway machines still close idle sockets, and the recovery got slower.

## The run

It used `inventory.yaml` and `timetable.yaml` unchanged, once, and cost 220 core-hours. Traffic passes tunnels on the machines' own cores, and processors differ by up to a factor of two.
The two runs had different machines, and these were slower: compare the floors. Half of the busy rooms' spectators now speak `roomd.v1`, as the workload always said, and generators avoid a gateway that refuses them.

| | 0.5.0 | 19a2a38d |
|---|---|---|
| Deploy of 306 hosts | 216 s, 2,432 moves/s | 216 s, 2,499 moves/s |
| Sockets that clients saw close in it | 8,370 | **7,497** |
| The same in the 25 s before it, while the busy rooms began | 0 | **7,544** |
| Sessions that transferred instead, in the deploy | | 35,198 |
| Edits: p50, p99 (the floor's), in ms | 37, 475 (29, 176) | 52, 836 (37, 224) |
| p99 near a move; of the busy rooms | Undelivered; 3,441 | 7,471; 598 |
| Sockets outside the cut zone that closed in the cut | 3,797 | **33** |
| 99.9% served after the heal | 18.3 s | **30.1 s** |
| P1 to P4 | Held | Held |
| P5 | Violated in 1,302 rooms | **Violated in 742,** 526 of them on one generator machine. The waits of 40 sockets were excused. |
| Cores of gateways, hosts and stores | 47, 33, 22 | 49, 39, 17 |

The final read has no result: the servers were stopped by mistake while the generators were still reading, so 7,337 rooms were not read.
Stop nothing until `run` has ended on every generator's machine.

## Where the time goes

**The limit.** The timetable paces the deploy at 215 s, so its duration says little. The job is an edit, and the least that these machines need for one is the **floor**:
the sum of random probe measurements of its three round trips and of a quorum's sync, taken during the deploy. An edit took 1.4 times the floor at the median, and 3.7 times at p99.
The aim is twice.

| In the deploy (ms) | Typical | Slowest 1% |
|---|---|---|
| **An edit, to each peer** | **52** | **836** |
| **The floor** | **37** | **224** |
| Its round trip from generator to gateway | 11.2 | 176 |
| From gateway to host | 10.2 | 83 |
| From host to store | 4.5 | 43 |
| From store to store | 2.9 | 23 |
| Its sync | 1.7 | 25 |
| roomd's own timings (means, and bucket bounds): a gateway's wait for a commit | 42 | Up to 256 |
| A host's wait for the store, within that | 19 | Up to 128 |
| A store's round, within that | 6.8 | Up to 32 |
| A planned move's pause, per stream | 40 | Up to 256 |

| Phase (s) | Half had finished | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|
| 2 million joins, by generator | 45.2 | 46.8 | 50.3 | 3.5 | A slower machine: the last three were on machine 199, which lost 1.7 cores to steal |
| The deploy, by host | 109.5 | 194.7 | 216.1 | 21.4 | The timetable starts them at even intervals |
| One host's restart | 1.8 | 2.5 | 7.0 | 4.5 | Not traced. The slowest had a machine without unusual steal. |

| Cores of a median machine in the deploy, of 4 | Computing (user) | Sending and receiving (kernel) | Waiting for the disk | Withheld (steal) | Idle, waiting for messages | Steal of the 90th percentile |
|---|---|---|---|---|---|---|
| Generator | 0.50 | 1.66 | 0 | 0.34 | 1.48 | 0.79 |
| Gateway | 0.44 | 1.50 | 0 | 0.27 | 1.65 | 0.82 |
| Host | 0.55 | 1.33 | 0 | 0.40 | 1.63 | 0.93 |
| Store | 0.30 | 0.81 | 0.17 | 0.44 | 1.98 | 1.21 |

Each column is its own median. Of all 1,008 cores, 123 computed, 351 were in the kernel, 6 waited for a disk, 114 were withheld and 415 were idle. roomd's nodes used 106.

**What stands in the way.** Three quarters of the busy time is in the kernel, and most of that is outside roomd's processes, in the path of its packets. The typical edit waits for the network, not for roomd.
The tail is slower machines. The median generator machine saw a p99 of 217 ms, which is the floor's, and the 90th percentile 1,638 ms. The five slowest had probe round trips of 0.6 to 4.8 s at p99.
A gateway machine needs about 1.9 cores, so it fails when over two are withheld, and that happened to several for tens of seconds.
The next gains therefore come from fewer packets, and from moving a starved gateway's work sooner. Computing less per edit would change little here.

## The second run

**Question.** An overloaded gateway now needs [58% of its packets](gateway-packets.md), reacts to steal time, and waits out a stall. Joins have [more permits](join-capacity.md) where latency and not capacity limits them.
All of that is simulated, or forced on one machine. Does it end the closes on machines with real steal time, and bring the recovery below 20 s? A slice has too few machines to contain a starved one.

**Answer.** Partly. The run of cd6b152e failed too. It used the same inventory and timetable, once, on other machines, and cost 244 core-hours. The whiteboard had no grace period yet, so no client got a replay.

| | 19a2a38d | cd6b152e |
|---|---|---|
| Deploy of 306 hosts | 216 s, 2,499 moves/s | 217 s, 2,279 moves/s |
| Sockets that clients saw close in it | 7,497 | **4,886.** Gateways counted 4,783 on one machine, and 4 on the other 89. |
| The same in the 25 s before it; in the 23 s after it | 7,544; not counted | 9; **6,269,** on that machine |
| Transfers | 35,198 in the deploy | 226,866 in the whole run |
| Edits: p50, p99 (the floor's), in ms | 52, 836 (37, 224) | 59, 729 (41, 257) |
| p99 near a move; of the busy rooms | 7,471; 598 | 4,063; 467 |
| Sockets outside the cut zone that closed in the cut | 33 | **10,044** |
| 99.9% served after the verified heal | 30.1 s | 18.4 s; **20.2 s** in the busy rooms |
| Closes for a stall while the clients connected | 1,070 | **1,566** |
| P1 to P4 | Held, without the final read | Held, with it |
| P5 | Violated in 742 rooms | **Violated in 626,** on 68 generator machines |
| Cores of gateways, hosts and stores | 49, 39, 17 | 47, 40, 20 |
| Cores withheld from the median and the 90th percentile host machine | 0.40, 0.93 | 0.52, 1.35 |

The probe timed out on six generator machines, which may make the floor too low. Two runs on different machines cannot separate a change's effect from that of the machines.
[Gateway packets](gateway-packets.md) has the analysis of the starved machine and of P5, and [takeovers](fleet-takeovers.md) that of the cut.

## The third run

**Question.** Takeovers now [spread over all hosts](fleet-takeovers.md), idle sessions leave a gateway with a queue, and the whiteboard's sockets outlive a lost connection for 10 s, so clients get replays.
None of that has run on a fleet. Does the cut close no socket of the other zones, and what do 700,000 replays cost the recovery? A slice has a sixth of the hosts over which a takeover spreads, and no starved gateway.

**Answer.** The deploy nearly passed, and the run of ce55bf38 still failed. It cost 206 core-hours. No gateway machine was badly starved this time, so the deploy's result does not show that a starved one would keep its sockets.

## The fourth run

**Question.** Takeovers now [share packets](takeover-packets.md), a healed zone no longer postpones evictions, and a degraded gateway [mirrors its links](link-mirrors.md) and transfers only after a measured delay.
Do the closes in the cut and after the heal end, and do fewer transfers cost sockets in the deploy? The simulator charges nothing for computing, and a slice has too few links for a takeover's packets to matter.

**Answer.** No. The run of f34c4fb2 failed. It cost 230 core-hours, including the replacement of a machine that lacked links before the start. Neither run had a badly starved gateway machine.

| | ce55bf38 | f34c4fb2 |
|---|---|---|
| Deploy of 306 hosts | 216 s, 2,467 moves/s | 218 s, 2,469 moves/s |
| Sockets that clients saw close in it | **2** | **100:** 61 on one starved generator, and 39 more in the busy rooms |
| Transfers in the whole run | 287,989 | 52,461 |
| Edits: p50, p99 (the floor's), in ms | 45, 1,065 (29, 177) | 42, 451 (30, 151) |
| The median generator machine's p99 | 393 | 360 |
| p99 near a move; of the busy rooms | 6,423; 3,441 | 28,312; 336 |
| Closes that gateways counted while the clients connected | 462 | 9 |
| Sockets outside the cut zone that closed in the cut; in the 30 s after it | 835; 368 | **2,250;** 202 |
| 99.9% served after the verified heal; in the busy rooms | 12.3 s; 21.0 s | 11.6 s; 11.6 s |
| The heal was verified after | 9.0 s | 11.4 s |
| Reconnects with a replay; mean bytes of all reconnects | 327,956; 6,742 | 325,136; 6,896 |
| P1, P3 and P4 | Held | Held |
| P2 | **A cursor was [repeated](socket-transfers.md#presence) in 22 rooms** | Held |
| P5 | **Violated in 137 rooms,** 117 of them on three generator machines | **Violated in 426,** 397 of them on one |
| Waits that the checker excused | 356 | 1,896 |
| Cores of gateways, hosts and stores | 44, 36, 18 | 45, 38, 18 |
| Of all 1,008 cores: computing, kernel, disk, withheld, idle | | 124, 360, 7, 85, 431 |

**The recovery is counted from the verified heal.** That check took 9 and 11 s on the busy machines, so 99.9% were served 21 and 23 s after the heal was due. The true time lies between the two figures.

**Both runs had a generator machine with over 1.4 cores withheld,** whose routes then queue for up to 12 s. Its sockets set the p99 near a move and most reports of P5, and in the fourth run gateways closed 72 of them for a missed ping.
The checker excuses such a wait only as far as two other routes share it, so these reports stay violations. Excusing a socket's own round trip would also excuse a gateway that fills its own interface.
A run can therefore pass only on machines that leave every generator its CPU time, or with less load on each.

**The median generator's p99 rose from 217 ms in the first run to 360 and 393.** In the fourth run, 17 to 24 of the 180 gateways were at `limit_output` or above at each of four snapshots, and so had their hosts hold broadcasts
for up to 400 ms. Steal time alone [started that wait](gateway-packets.md#steal-time-alone-must-not-delay-edits), which is the inferred cause.

The analyses are in [takeover packets](takeover-packets.md) and [the third run's gateways](fleet-third-run-gateways.md).

## The fifth run

**Question.** The fourth run's [deploy](fleet-fourth-run-deploy.md), [elections](starved-store-elections.md) and [late closes](fleet-late-closes.md) each led to a fix with an inferred cause, and steal time alone no longer delays edits.
Does the deploy now close nothing, and does the median generator's p99 return to the floor? Only this many machines have the unplanned steal time that caused each of them.

**Answer.** No. The run of 82390cb7 failed, and cost 210 core-hours. The hypervisor withheld twice as much from the median machine as in the fourth run, so the two do not separate the fixes from the machines.

| | f34c4fb2 | 82390cb7 |
|---|---|---|
| Cores withheld from the median and the 90th percentile gateway machine | 0.18, 0.66 | 0.51, 1.41 |
| Deploy of 306 hosts | 218 s, 2,469 moves/s | 218 s, 2,171 moves/s |
| Hosts evicted in it | 12 | 60 |
| Sockets that clients saw close in it; of those, in the busy rooms | 100; 42 | **774;** 0 |
| Transfers in the whole run | 52,461 | 344,921 |
| Edits: p50, p99 (the floor's), in ms | 42, 451 (30, 151) | 63, 516 (43, 219) |
| The median generator machine's p99 | 360 | 442 |
| p99 near a move; of the busy rooms | 28,312; 336 | 1,065; 598 |
| Sockets outside the cut zone that closed in the cut; afterwards | 2,250; 202 | **19;** 625 |
| 99.9% served after the heal was due | 23 s | **Over 30 s.** One starved generator machine never verified the heal. |
| Closes that gateways counted in the final read | 358 | **44,208** |
| P1, P3 and P4 | Held | Held, but 135 rooms were not read |
| P2 | Held | **A cursor was repeated in one room** |
| P5 | Violated in 426 rooms | **Violated in 166,** 145 of them on one generator machine |
| Cores of gateways, hosts and stores | 45, 38, 18 | 51, 41, 20 |

The busy rooms closed no socket in the deploy, and the cut closed a hundredth as many, which fits those two fixes. The median generator's p99 did not return to the floor.
The repeated cursor came 56 s after its first delivery, during the recovery. The record does not say which of the two sockets had moved, and the cause was not found.
