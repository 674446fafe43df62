# Pacing a large room at its host

## Problem

A busy room's host wrote each edit to every gateway at once. With 5,000 sockets over 180 gateways at 200 edits/s, that is 36,000 link writes per second.
The gateways' [pacing](write-pacing.md) cannot reduce those. It also took the jitter and delayed acknowledgments of Internet clients for congestion.

## The host's round

A prototype coalesced a room's link writes for 250 us per gateway. On 42 machines, that cut the gateways' packets by 28% and their CPU time by 22%.
The design differs from it as follows. These choices come from reasoning and simulator tests, and were not compared on a fleet.

| Choice | Reason |
|---|---|
| Output waits in the outbox, and not in the link's buffer | Any other room's write would flush the buffer, and cause a packet to each socket |
| 400 us per gateway, and at most 80 ms | The goal is a p99 of 150 ms, and an unpaced room's is about 55 on that fleet |
| The answer to a gateway's own events never waits | Windows, join permits and handoff deadlines measure that latency. It costs one link write per edit, and a room with few gateways is hardly paced |
| The first round has a random length | Otherwise all gateways stay in phase, and each round is one burst |
| At most 64 sockets per gateway count | The gateway paces the others, and the two delays would add up |
| A handler's presence value goes to its own gateway at once | An acknowledgment of a later version would cover a value that is still held |

## What could be deleted: nothing

**Wrong guess: that the host's round makes the gateways' mechanisms redundant.** It does not help a gateway that has hundreds of a room's sockets,
as with room affinity, nor small rooms. Each mechanism was disabled alone, with host pacing in place.

The estimator, in the simulator at a packet limit (the cases of `TestBusyRoomFindsPacketRateAndLeavesQueueShort` and the test after it):

| Variant | A small room's p99; the limit is 25 ms |
|---|---|
| No gateway pacing | 210 to 700 ms, with thousands of dropped packets |
| A controller on the links' delay only | Up to 186 ms. Five samples per second are too few: one busy room had 57 ms instead of 22 |
| Acknowledgments, capped at a tenth of the links' delay | Up to 42 ms, and drops in one case |

The presence delays, with `studio` at 12,000 edits/s in 1,000 rooms, on three server cores of a busy machine. The variants alternated.

| Variant | Gateways' CPU per edit (us) | Edit p99 (ms) |
|---|---|---|
| Both delays | 82, 84, 85 | 35, 91, 72 |
| None at the host | 85, 91, 91 | 48, 145, 99 |
| None at the gateway | 101, 105, 104 | 112, 123, 113 |

At 8,000 edits/s, the gateway's delay raises a cursor's p99 from 18-22 to 40-57 ms and does not help edits, so it starts at too low a pressure. That remains.

The late-round hold, under `flood` on two server cores: without it, one run closed all 5,000 sockets as slow readers, and in the other the small rooms'
p99 was 549 ms. With it, that p99 was 86 and 33 ms, and 94 and 256 senders reached the stall timeout.

## Internet clients

The estimator therefore stays, and distinguishes a late probe from an inconclusive one. One case decides between the variants: distant clients behind
a real packet limit, for which a queue and a delayed acknowledgment look alike. All figures are simulated p99s in ms, without the one-way delay.

| Variant | Small room at that limit | 300 Internet clients, including up to 10 ms of jitter |
|---|---|---|
| Before | 5 | 27 to 1,018 |
| Inconclusive probes decay with a half-life of 8 s | 26 | Up to 45 |
| The same with 2 s | 39 | Up to 22 |
| Cubic decay, and eight writes that are all at most 2 ms late are conclusive | 6 | Up to 47, with 2 ms of jitter |
| **The same with 1 ms** | 18 to 30 over five seeds | 8 to 24 |

On real processes, with round trips of 30 to 40 ms through a TUN device, the added p99 fell from 101 to 12 ms, and with acknowledgments delayed
by 100 ms, from 875 and 707 to 12 and 12 ms.

The estimate still starts at its target, so a loop's first five seconds of large broadcasts have rounds of up to 105 ms. While the links show a
standing queue of 5 ms, late acknowledgments count whatever their cause.

### Mixed clients

Those tests gave all clients the same route. **With a tenth of them in the gateway's city, the problem was back:** one slightly late client within 5 ms made
a probe conclusive, and most probes have one. That rule now applies only if all eight clients are nearby, as behind a proxy. These are p99s in ms for a room of 300 sockets.

| Clients | Before | After |
|---|---|---|
| Simulated, a tenth or a third in the same city; includes up to 10 ms of jitter | 87 to 113 | 17 |
| Simulated, a tenth in the same data center | 64 to 85 | 17 |
| Real processes and a TUN device: 30 to 40 ms with acknowledgments delayed by 100 ms, and a tenth at 3 to 6 ms | 94, 100, 70 | 13, 26 |
| The same without nearby clients, with and without delayed acknowledgments; one run each | | 12, 17 |

The real runs cover a whole edit, from the sender to each receiver, after 6 s of warmup. Servers and clients shared four cores of a busy machine.
A room whose clients are all within 5 ms and have jitter still gets the target round.

### The cost of probes

Under a standing queue, a probe started after every room. On loopback it ends at its first write, so nothing limited its rate. A loop now starts at most one per millisecond.
In an overload on one server core, `GetTCPStatus` fell from 9.4% to 2.8% of the gateways' samples, in one run each. **The saving is smaller than that difference:** `getsockopt` itself
fell from 0.6% to 0.3%. The function also flushes the loop's batch of writes, which would be sent anyway, in fewer system calls. Goodput was not compared.
