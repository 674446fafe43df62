# Half the packets for a starved gateway

## Problem

In the [full fleet](fleet-starved-gateways.md), three gateway machines kept 1.2 of 4 cores and closed 15,000 sockets. A packet costs 100 to 200 us of kernel time there.
With every overload step taken, 70% of the small rooms' packets remained. Most closes came in two single seconds, and the others from single links in TCP's backoff.

## Changes

The simulated figures are from `sparsegateway_test.go`: one of six gateways is impaired, has 2,500 sockets, and has 66 links with the fleet's traffic each. They are the closes of seeds 1, 2 and 3.

| Change | Case | Before | After |
|---|---|---|---|
| An overloaded loop sends `WriteIntervals`, and hosts then let presence and broadcasts wait for their keepalives. Even a room's first cursor waits for an edit's write. | The machine suddenly keeps 55% of its writes for 15 s, and a host restarts | 828; 2,249; 2,322 | 0; 0; 0 |
| A loop whose clients acknowledge nothing waits for confirmations until 0.5 s after that stall. A congested one extends its links' timeout, and tests no path. | No packet passes for 2 s | 2,379; 2,340; 2,383 | 0; 0; 0 |
| A host that has got `WriteIntervals` uses `TCP_THIN_LINEAR_TIMEOUTS` on that link | A round trip of 200 ms, and 15% loss from hosts for 12 s | 350; 297; 591 | 0; 0; 0 |
| Steal time raises the level, up to transfers | 70% of the writes and 40 ms for 10 s, then 45% for 15 s | 5; 2,223; 2,281. With the rows above: 4; 0; 2, and a p99 of 1.4 to 2.0 s. | 0; 0; 0, and a p99 of 0.45 s |

Simulated writes per second, scaled to one machine of the fleet without its busy rooms. The simulator has no acknowledgments of TCP.

| | Healthy | At `limit_output`, without transfers |
|---|---|---|
| From clients | 2,070 | 2,030 |
| To clients, without pings | 5,960 | 2,170 |
| Pings | 450 | 410 |
| From hosts | 3,600 | 1,760 |
| To hosts and controllers | 1,470 | 800 |
| **All** | **13,550** | **7,170** |

On real processes, `ss` counted TCP segments per second for 40 s on six gateways with 15,000 sockets and 68 hosts, which is 0.68 of a fleet machine without its busy rooms.
A patched build held the level. The runs alternated, on four cores of a shared machine. Each value is one run.

| | Healthy: before; after | `limit_output` before | `limit_output` after |
|---|---|---|---|
| Sent | 8,641; 8,488 | 6,007; 5,756 | 4,951; 4,955 |
| Sent and received | 17,209; 16,934 | 11,982; 11,484 | 9,864; 9,872 |
| Of those, on links | 6,171; 6,118 | 4,869; 4,639 | 3,358; 3,339 |
| Edit p50 (ms) | 6; 6 | 6; 6 | 131; 137 |
| Edit p99 (ms) | 17; 16 | 14; 143 | 397; 406 |
| Cursor p99 (s) | 0.04; 0.04 | 4.4; 4.4 | 5.2; 5.2 |

That is 58% of the healthy count, against 68%, and **not half**. The rest needs transfers, which these runs had none of. At that level, a deploy of all 68 hosts closed no socket and kept P5.

## Decisions

**The wait follows the number of links.** With 8 hosts or fewer it is zero, and so is the effect of steal time. Such links are dense under load, so a queue forms batches,
and 400 ms would only delay edits. Answers to a gateway's own events never wait, because its windows and its reports about hosts measure them.

**Steal counts as a share of the time that was not idle.** That share stays when the machine saves work, so the level does not oscillate. In the fleet it was about 12% on the median gateway machine,
30% at the 90th percentile, and 70% on those that closed sockets. The thresholds come from those figures. No real machine with such steal has run them.

**A stall is not a queue.** While nothing is acknowledged, a Close frame would arrive no earlier than the confirmations that make it unnecessary. A room that has moved still closes when its `Detach` arrives,
because its 2 s count from the confirmation before that message. Only the rooms of a link that stays silent close later than before, by up to 0.5 s.
A queue that advances keeps the limit of 1.8 s. One above 1.3 s can look like a stall at times, because the probe keeps only 96 samples. A loop with fewer than three writes in flight detects no stall.

**BBR prevents linear timeouts.** Linux applies them only after the initial slow start, and BBR keeps an infinite threshold on a connection with little data.
The first test on a real socket showed the doubling. Such a link therefore changes to Reno, and only links of a gateway that has been overloaded do.
The gain under loss is only simulated, because the test machine's kernel has no netem.

## What failed

- **A sudden fall to 50% still closes sockets:** 2,306 of 2,500, and 660 if steal time is reported at the same moment. At 45%, that report no longer helps. After a warning of 10 s, 40% closed 10.
- **Presence that waits 15 s** instead of 4 saved 3% more writes, and no socket.
- **Transfers while the queue exceeds 300 ms.** At 10 per second they changed little. At 40 per second, they closed 43 sockets at 55%, against none.

## Not built

- **A message that slows a client's volatile frames** would save an estimated 5% of the remaining packets. It reaches the same sockets as transfers, which save all of their packets.
- **Confirmations through one source.** Keepalives are 1,350 of the remaining 7,170 writes. But only a room's own link shows that no `Detach` is stuck, and a deploy has one on most links every few seconds.
- **Fewer packets on a healthy machine.** Each candidate delays cursors or edits.
- **The generator's TCP keepalives,** which Go's dialer sends after 15 s, are part of the workload. With pings, idle sockets cause about a fifth of the remaining packets.

## The full fleet with these changes

The run of cd6b152e. **[M]** is measured, **[I]** is inferred, and times are seconds of the run. It failed: one of 90 gateway machines closed 11,600 sockets, and the others 5.

### Machine 104

[M] Its two gateways behaved alike. Round trips are medians of the independent probe, which also ran from the generators. Those probes timed out after about 325.

| Second | Round trip to hosts; from generators (s) | The gateways |
|---|---|---|
| 83 to 93 | Healthy | 24,800 sockets and 22,800 packets sent per second |
| 222 to 225 | 0.1; 0.1 | `transfer_sessions` 1.3 to 1.6 s after the first step. They are degraded by 225.4, and transfers begin. |
| 225 to 270 | 0.05 to 0.19; 0.06 to 0.14 | No close until 264, and then 197, beside three links to one host machine that were reset |
| 270 to 288 | Down to 0.003 | The shortage ends, and the level falls to `normal`. They stay degraded. |
| 289 to 292 | 0.07; 0.07 | A full shortage within 0.4 s, and `transfer_sessions` at once |
| 292 to 312 | 0.2 to 0.65, at most 3.3; **2.3 to 7.0, at most 10.6** | 4,400 `owner` closes, mostly from 295 to 299, and 181 for `output_lag` |
| 312 to 326 | 0.14 to 0.5; 3.8, then 0.2 | 9,100 sockets and 7,800 packets per second, with 1.8 cores stolen. 8,100 sockets have transferred in all. |
| 326 to 339 | No data | 2.8 cores stolen, and 6,700 packets per second. 6,700 `owner` closes. |

- **The transfers began in time, 70 s before the mass closes, but could move only a third of the sockets.** [M] Half are plain. [I] About 3,000 more were sessions in idle rooms, which no rule asked to move.
  From 292 on, the queue itself paused the transfers: [M] 106 completed from 318 to 336.
- [I] **The machine then carried about 7,000 packets per second, a third of its healthy count.** That is below what its plain sockets and its links need at the highest level.
- [I] **Each pair of machines has its own queue.** The routes from generators were ten times slower than those to hosts. The gateway measures its fastest client, and reported 1.2 s at 318.

### The 226,737 transfers

[M] In the deploy, 36 machines transferred 142,000 sockets. Apart from 104, none of them had a median round trip from the generators above 70 ms in any 4 s.
[I] So steal time alone caused most of them, and few were needed, although no run shows those machines without them. Machine 104 gave no different warning for its first two seconds.

[M] They added 12% to the 1.17 million sessions that ended and rejoined by themselves. The 47 machines that transferred nothing went from 25,000 to 26,700 sockets, which includes the joins that degraded gateways refused,
and from 1.9 to 2.1 cores. The deliveries' p50 stayed at 54 to 60 ms. Their one measured harm is the closes below. The threshold is unchanged.

### P5

[M] The generators kept the records of 438 of the 626 rooms. Most of the others are on generators 223 and 216.

| Reports | Evidence [M] | Cause [I] | Now |
|---|---|---|---|
| 345 | The gateway is on machine 104. 157 are Close frames, and 172 updates or replies that were over 10 s late. | Its routes' queues of up to 10 s. It is the product's exception for an overloaded gateway. | **Still violations** |
| 72 | Nine generators, on which steal time was 25 to 64% of the non-idle time, as an average of up to 225 s. The probes of 223 and 216 took 3 to 10 s to several healthy gateways. | A queue on some of the generator's routes | Excused, if it had a shortage at that moment |
| 9 | Generators 208, 216, 223 and 250 in the zone cut. Seven had retransmission timeouts of 1.2 to 5.6 s. | The same queues delayed TCP's first timeout, and so the record of the outage | The same |
| 12 | After the heal. An edit was sent in the outage, its path was down until 1.4 to 4.5 s after the epoch message, and the next frame took 2.4 to 4.5 s more. | The checker applied 2 s to an edit that reached its gateway after the handoff, and so had 10 s | The generator records that input delay |

**The timeouts of 15 to 20 s were not TCP's backoff.** [M] In 410 of the first 417 reports, no timeout had expired at the last sample, and acknowledgments kept arriving. [I] They followed from round trips of about 10 s.

**No report shows the wait after a stall.** All late closes of machine 104 fit its routes' queues, and its gateways closed sockets in almost every second of both episodes.
They do not log that wait, however, so a contribution is not excluded. No other gateway machine has a late close outside the zone cut.

### The closes that only clients saw

[M] The first close with 1006 on generator 223, and in the busy rooms of 208 and 250, was `the transfer failed after its rebind`. The generator keeps only one reason per code.
Those of 208 and 250 came from 341 to 370, while they had routes with round trips of seconds, and machines 131, 139 and 147 transferred hundreds of sockets per second.

[I] The client itself gave up. Its attempt reached a gateway over a slow route, the room rebound the socket, and the old connection's last message came over a fast route.
The welcome then missed the 2 s of `SwitchTimeout`. A transfer that was meant as a precaution closed a healthy socket. The other closes of those phases are machine 104's late Close frames.

### Changes

| Change | Simulated case | Closes before | After |
|---|---|---|---|
| The new gateway refuses an attempt if twice the handshake's round trip, plus its wait for a permit, exceeds 2 s | About 20 sessions leave a gateway, and the output of one of two others takes 2.4 s | 13 | 0 |
| Idle sessions transfer too, at 50 per second, while the gateway has a measured queue | 2,500 sockets; 70% of the writes and 100 ms for 40 s, then 33% for 15 s; seeds 1, 2 and 3 | 1,516; 1,487; 1,543 | 0; 828; 0 |
| | The same with 30%, and with 27%; seed 1 | 1,533; 1,546 | 1,062; 1,065 |

On Linux, a handshake that a TUN device delayed by 2.4 s had that `min_rtt` at the accept. Behind a proxy, the gateway sees only the proxy's round trip.
A client whose own round trip exceeds 1 s can no longer transfer, so a drain closes it with 1012, and it resumes.

Idle transfers without the condition and the pace raised the edits' p99 from 0.44 to 0.79 s on a machine that kept 40% of its writes. They would also have added to the transfers of the 35 machines above.

**A machine like 104 would still close its plain sockets, and fail the run.** The generators' two changes have run only in tests.

### What to build next

1. **Move plain sockets too.** They cannot transfer, so only a proxy in front of the gateways that speaks `roomd.v1` could keep them. Without one, a machine needs three times its packets in reserve.
2. **Confirm a link through any host,** as [proposed before](fleet-starved-gateways.md#what-to-build-next). Machine 104's median link stayed below 0.7 s while its slowest links closed 4,400 sockets.
3. **Measure the median client, not the fastest.** The byte limit and the pause of transfers missed a queue of 7 s on most routes. Slow clients must not look like that queue.
4. **Decide whether a gateway should close idle sockets while its Close frames take over 2 s.** [M] From 346 to 356, machine 104 still sent 7,400 packets per second with under 2,000 sockets. Not closing changes a documented limit.
5. **Count closes by reason in the generator, and log the wait after a stall.** Two inferences above would then be measurements.

### The excuse for separate route queues was too wide

A review found two ways in which it hid a machine like 104 from a starved generator. In the simulator, one route took 3 s, and the run passed
if two other routes took 0.8 s, or if they were blocked, as in a zone cut. The excuse is now at most the delay of the third slowest route,
and a failed route counts only for a socket whose own route is silent. It has not been measured how many of the 81 reports above this still excuses.

## Steal time alone must not delay edits

**Wrong guess: that few machines have enough steal time to reach `limit_output`.** An eighth of the [fleet's](fleet-deploy.md#the-fourth-run) gateways did, most of them without a queue, so the wait of broadcasts set the whole fleet's p99.
That wait now needs a measured delay of 50 ms, as transfers do. Presence and pings still wait on steal time alone.

One of six simulated gateways has a full shortage for 10 s, and then keeps a share of its writes for 13 s. These are the edits' p99 in seconds, for seeds 1, 2 and 3. No socket closed, except where noted.

| During the warning | Share after it | Before | After |
|---|---|---|---|
| No queue | All | 0.37; 0.38; 0.38 | **0.008; 0.008; 0.008** |
| No queue | 55% | 0.40; 0.41; 1.5 | 1.4; 1.5; 1.7 |
| No queue | 45% | 3.4; 4.1; 2,233 closes | 3.6; 4.5; 2,242 closes |
| 70% of the writes, and 40 ms | 38% | 1.5; 2.3; 1.7 | 1.5; 2.1; 1.8 |

The cost is a longer queue at the start of a sudden fall. The first row is the common case on a fleet.
