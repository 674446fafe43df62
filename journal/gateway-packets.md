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
