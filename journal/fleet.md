# Runs on real machines

Current figures are in docs/performance.md. This is the order of the runs, and what each led to.

| Build | Run | Finding | Change |
|---|---|---|---|
| cb7297c | 10 machines, 600 edits/s, 150 s: power loss on one store and three times on all four, a two-way and a one-way partition, a disk at 20 IOPS, a host and a controller stopped for 10 s, a store destroyed | No violation in 98,000 versions. 153 sockets closed, around the total power losses. | None |
| 690fa68 | 24 x 2 cores, `studio` with its full state | Loading took 15-20 MB/s of log per store, so it would have needed about six minutes | Later runs have a mean state of 3 KiB |
| 690fa68 | 24 x 2, rolling restart | Latency noise held the drain pacer at its minimum. Drains took 50-67 s, the timetable went on, and 83,000 sockets closed. 14 turns "timed out" while they waited for the loop. | A deadline for drains; the turn timeout counts only running time; computations get half of a long iteration |
| 10b3f4c | 100 x 2 | An idle machine used 0.45 cores on keepalives and heartbeats. 11 healthy hosts were evicted for not reaching a store, and 12,933 sockets closed, 194 of them during the restart. | fleet-packets.md |
| aa76101 | 250 x 4, 300 hosts | The deploy and the single faults were survived. A cut-off zone caused a lasting collapse. Idle, roomd used 17 cores and the machines 153. | zone-failure.md |
| 5a5bec8 | 1,000 machines | Initialization took 110 s. The restart, at 3,200 moves/s on hosts that were already half busy, fell behind its timetable; hosts took a new incarnation 606 times, and most of their waits to rejoin named gateways that could not reach them. | The limit on evictions during an incident covers that cause too. **Not tested on a fleet.** |
| 3a9260c | 100 x 4, zone cut off | Recovered, with 44 evictions for 40 hosts in the zone | None |
| 3a9260c | 4 machines, after the changes to the log's buffers and to checkpoints: power loss on one store, and three times on all | No violation in 85,000 versions | None |
| up to 503ef50 | 40 x 1, seven runs | The collapse of the 1,000 machines, reproduced with limited bandwidth | overload-recovery.md; `rolling-restart` follows the cluster's status |
| cfd5469 | 25 x 4, eight ways to send fewer packets | Only room affinity gains | fleet-packets.md |
| 503ef50, without one later fix to crash-loop detection | 25 x 4, the full run's sequence | p99 35 ms; no violation | None |
| ba66bb1 | 5 machines, power loss; 25 x 4, hosts with 13,000 rooms, and rate steps | No violation | None |
| ba66bb1 | 248 x 4, 300 hosts | p99 225 ms. The deploy kept its pace. The zone cut caused no collapse, but the checker reported 485 rooms. The generators' final reads coincided with 11 evictions. | None |

[fleet-0.2.0.md](fleet-0.2.0.md) has the figures of those runs.

## The timetable

`fleet run` replaced commands that were typed while the machines waited. Latencies are the p99 in ms, with the floor's in parentheses.

| Machines, build | Steady | With busy rooms | Deploy | Busy rooms in it | 1,000 edits/s per machine | Verdict |
|---|---|---|---|---|---|---|
| 27, near 7843f0d | 30 (25) | 35 (28) | 50 (38) | 147 | 60 (43) | Failed: clients saw 1,379 closes over 40 s after the heal |
| 27, cb9204d | 35 (27) | 42 (35) | 44 (34) | 133 | 76 (54) | Failed: 39 closes in the highest rate step, one when the lost gateways were evicted, and a client without a socket at the end |
| 27, near 91ad6b1 | 110 (64) | 176 (140) | 164 (115) | 141 | 117 (84) | Passed |
| 100, 91ad6b1 | 145 (76) | 328 (180) | 500 (164) | 201 | 174 (126) | **P5 violated in 218 rooms.** 1,859 closes in the final read |
| The same without one generator's machine | 54 (40) | 76 (68) | 83 (66) | 201 | 78 (60) | 92 of those rooms remain |
| 102, afb0a8c | 72 (54) | 133 (111) | 150 (112) | 283 | 92 (65) | No violation. Failed: 676 closes in the final read |
| 27, 40f716e | 35 (27) | 52 (47) | 89 (71) | 252 | 65 (45) | Passed, with no close in a rate step |
| 102, 40f716e | 92 (74) | 120 (90) | 116 (90) | 328 | 82 (53) | No violation. Failed: 6,071 closes 10 to 30 s after the heal |
| 100 x 1 core, d31c49d; 500 edits/s, 430 moves/s | 68 (35) | 116 (62) | 126 (62) | 147, at 20 edits/s | | No violation. Failed: 819 closes in the final read |
| 102, fc677c3 | 39 (46) | 48 (41) | 60 (43) | 143 | 55 (37) | **P5 violated in 75 rooms.** About 5,000 closes in the final read |
| 27, 1f0f07f | 25 (21) | 33 (28) | 28 (24) | 116 | 51 (37) | **P5 violated in 34 rooms.** 40 closes in the highest rate step |

- **The late closes** were [TCP's backoff](zone-failure.md#close-frames-after-a-heal).
- **The verdict's rules changed twice.** After the first run, the gateways' own counters were added, which tell a new close from a late one. After the second,
  the two highest rate steps and their read were allowed to close sockets, because they are meant to exceed the capacity; the floor's p99 was 1.3 s.
  From 40f716e on they may not. The highest step on 27 machines closed sockets in three of the last four runs, so the one pass shows no fix.
- **One generator's machine** lost half of its CPU time to the hypervisor, and had 126 of the 218 reports. With 3% of the clients, it also set every p99.
- **A storm of relays** probably caused the other 92, all 7 to 58 s after the heal. Every trace that was read and names a gateway names one machine. Reconnects had congested it, its
  gateways took that for failed paths, reset or relayed links 290 times in 12 s, and closed 3,826 sockets. After the [change to relaying](relaying.md), the next run had no report.
- **The final read** is a closed loop, so its 7,400 requests collect at the slowest store. Store loops used 0.65 to 0.93 cores, shards held 57 elections, and the
  gateways' commit latency reached 4 s. A room that has moved and sent nothing since gets 2 s. With [replies omitted from the log](durable-effects.md#replies-to-queries),
  the stores logged 55 MB/s instead of 770 in that phase, and held no election.
- **Busy rooms cost more on many gateways.** Jitter alone stretches a round to 125 ms only with 256 sockets per loop. With 70 it takes a standing queue, and the probe's
  median round trip from a gateway's machine rose from 3.6 to 9.5 ms.
- **Roles.** Per 1,000 edits/s, gateways sent 69,000 packets per second, generators 42,000, hosts 32,000 and stores 17,000. With 36, 29, 20 and 15
  machines, the median machine of each role used 2.0 to 2.2 cores in the deploy.

## After a zone cut

Three failures came to light once the stores no longer saturated.

**Busy rooms stalled for 10 s (fixed).** The cut ends 1,600 of a busy room's sockets, and an ended stream closed one socket per batch and commit.
On a saturated machine the other senders timed out, which ended more streams. Those turns now share batches. The simulator reproduces the stall,
and no later run had it. The first guess was that rejoins with their snapshots were ahead of the edits, but those snapshots are 5 KB.

**One gateway's machine saturates (open).** It used 3.0 to 3.2 cores, and lost 0.5 to 0.6 to the hypervisor. On 102 machines:

- Of the 16 dials that the traces show, 15 name that machine.
- In 44 of the 45 traces with a peer, most of the wait precedes the peer's receipt of the edit.
- In the second 10 s after the heal, about 27 such edits took 2.3 to 5.6 s. Yet its gateways answered every event within 2.05 s of reading it, and all but four within 1.02 s.
- They held 35 KB of input and used half a core each, so neither backpressure nor a busy loop explains a late read.
- The machine received 82,000 fewer packets than its neighbor in 10 s, and 94,000 more in the next 10. That is a backlog of 2.7 s.

So the frames probably waited in the tunnel, ahead of the kernel. On 27 machines, output was late too. The checker excuses no congestion, because a gateway can cause it.
Both runs at 40f716e had no such report, and four runs cannot tell a change of the code from a change of machines. Two things are untried: recording when TCP
acknowledged each frame, and having a congested gateway refuse joins. It was degraded only 12 s after the heal, and the generators ignore readiness.

**The final read saturates a host's machine (open).** A minute after the heal, hosts had between 13 and 3,300 rooms. The reads collected on one machine with 17,000,
twice its share, which was then degraded and moved them while it woke them. With one core each, 14 hosts woke about 4,200 rooms per second with 4,350 reads in flight,
so the mean wait was 1 s. A faster return of rooms to the healed zone would help, and is untried.

## Two builds on the same machines

The timetable ran four times on one set of 27 machines, with empty data directories and each build's own generator and checker.

| | Run 1, 2d818e6 | Run 2, 40f716e | Run 3, 2d818e6 | Run 4, 40f716e |
|---|---|---|---|---|
| Verdict | Failed | Passed | Failed | Failed |
| Rooms that violated P5, of 42,000 | **2** | 0 | **4** | **1** |
| Closes in the rate steps; in the read after them | 0; 2 | 0; 0 | 0; 0 | 0; 0 |
| Closes when a gateway's machine is lost | 31,314 | 31,355 | 31,241 | 31,278 |
| Closes seen 0 to 10 s after the heal | 35,139 | 34,911 | 35,256 | 34,933 |
| Closes seen 10 to 30 s after the heal | 2,124 | 2,374 | 2,224 | 2,373 |
| Deploy p99 (floor), ms | 30 (25) | 47 (34) | 34 (26) | 39 (35) |
| CPU steal of the gateways' machines, whole run | 0.5-2.5% | 0.5-7.3% | 0.3-4.0% | 0.2-6.2% |
| Their highest steal in the highest rate step | 9.6% | 9.7% | 8.9% | 9.1% |
| Their highest steal over the 20 s after the heal | 4.2% | 6.0% | 9.0% | 5.6% |

No other phase had a close, and the timetable allows all but the 2 in the read. Every P5 report came 4 to 8 s after the heal.
40f716e also violates P5, so the violation is not new. Neither the 34 rooms nor the 40 closes of 1f0f07f recurred, which suggests that the machines
determined their number; 1f0f07f itself was not run again. The newer build had more reports in both pairs, and two runs each cannot exclude a higher rate.

## Sockets that closed during deploys

Of the 743 closes in the first 300-host deploy, 632 coincide with the link timeouts and evictions of one machine, which lost 52% of
its CPU time to the hypervisor. No other machine had either, and no warning matches the other 111.
In the second, the machine that lost 47% had the only two
link timeouts, with 66 and 46 rooms, and 109 sockets closed. A link times out after 1.2 s, which leaves 0.8 s to redial,
attach and commit. Those closes were not caused by moves.

## Needless shedding

The first 300-host run moved 42 rooms per second in steady state, because one outlier made every host above 1.1 times the
mean shed. Now only outliers do, and 28 hosts move 1 to 2 rooms per second. The second 300-host run moved none in its 16 s before the deploy.

## The checker's reports

The zone was cut off from second 290 to 298. The test network then still reported one store, one gateway and two generator
machines as partly unreachable at second 389. The first report of the 174 generators whose files were fetched is at second 327.

| Reports | Evidence |
|---|---|
| `long-pause` in 35 rooms | All are on generators in the cut zone, which stayed cut off from that one gateway. Three traces name the socket's gateway, and it is that one. Each pause ended with a reset or the client's own disconnect. |
| `long-pause` in 446 rooms, `unknown-peer` in 4 | All are on the generator machine that stayed cut off the longest. Only its summaries could be read, and no traces. |

In the simulator, a zone was cut off for 8 s, and the clients of 5,000 rooms from 4 of 12 gateways for 50 to 74 s. The run's
limits gave 618 `long-pause` and 47 `unknown-peer` reports. The same history has none with `--max-pause` and `--leave-timeout` at
three minutes: the checker forgets a peer 45 s after its first leave, and counts it again when a delayed socket receives that leave.

The 38 s pause of the first run stays undecided. No gateway logged that socket.

## Wrong guesses

- The plan was 250 machines with two cores, from a probe that gave 50,000 round trips per second between two of them.
  With a hundred peers each, a core carried only about 2,500 packets per second, and two-core machines were saturated at
  a proportional share of the load. The full run therefore used four cores, and still missed its latency goal.
- Batching was expected to grow with the fleet. It shrinks: 36,000 gateway-host links carry a few messages per second each.
- A rolling restart by timetable looked simpler than one that waits for each drain. It turned slow drains into an outage twice.

## Not done

- The timetable on 250 and on 1,000 machines.
- Full-size states on more than 27 machines.

## Two errors of the tools

Up to 0.5.0, `fleet report` took a machine's packet rate from its busiest device, which behind a tunnel is the loopback device. In the run of 0.5.0 that made the rates 1.5 to 2.1 times
too high: 2,920,000/s instead of 1,963,000 for the gateways. The machines' packet rates above have the same error, and the counts per link do not.

`fleet run` omitted the phases that were past, which is right after a reboot. A first run that began late did the same without a message, and wasted an attempt. It now fails.
