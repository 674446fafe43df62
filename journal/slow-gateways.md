# What a slow gateway gives up

## Problem

In the full fleet's deploy at 0.5.0, one gateway machine was short of CPU, and closed 8,497 sockets. About 80% were in rooms without edits.
Ten busy rooms had 2.4% of its sockets and 89% of its bytes. Its packets passed a tunnel on its own cores, so the shortage was a queue outside the process.

**Why idle sockets close.** A gateway that hears nothing cannot know that no frame is due, so each room needs a confirmation within 2 s. That is within 1 s if most sockets wait.
A confirmation states a time on the gateway's clock, which the host knows only from the gateway's samples, so a queue in either direction ages it. A move needs the same queue several times.
[Pacing](write-pacing.md) saves packets but no bytes, and so could not shorten that queue.

[The next full run](fleet-starved-gateways.md) changed the probe, the byte limit's target and the transfers. The figures here are from before that.

## Options

| Option | Result |
|---|---|
| Close the stream with the most output while links queue for 300 ms | A prototype closed 45 sockets instead of 1,534, at 40% of the bandwidth for 12 s. It also closes for a shortage of one second. |
| A byte rate for busy rooms, with no limit on the lag | A prototype closed 10 there, but broke the time limits at 30 and 50%. |
| **A byte quota per write, one write per second, and closes only after 6 s of lag** | Chosen. It closed none at 40 and 50%, and 16 at 30%. |
| Let confirmations overtake, on a link with a higher socket priority | Not built. Priority bands exist only in the sender's own transmit queue, and not in a tunnel, hypervisor or switch. Edits and attaches would still wait. |
| Let them overtake in the loop | They already do: each iteration reads the links first, and bounds each room's writes. A process with a tenth of its CPU time closed nothing before this change. |

The chosen design moves the queue from the network, which is first in, first out, to the room's broadcast log. There it costs one copy, and everything else overtakes it.
It cannot create bandwidth. With a share s of what spectators need, they fall behind by 1 - s seconds per second, and plain sockets must close once that adds up to 6 to 8 s.

**Why partial writes.** If each write carried all that a socket lacks, a byte rate would lengthen the rounds without bound. A socket that gets nothing for 2 s around a move breaks the handoff's limit.

**Why a second signal.** A link's round trip shows a queue only after a message has left it, and also grows when the hosts are slow. Limiting spectators would then close them for nothing.
The age of the oldest write that no client has acknowledged shows only the queues that all clients share, and shows them while they grow.

## The simulator

Three gateways serve 600 small rooms, and two rooms with 150 spectators and 100 edits/s each. One gateway's machine is limited, during a deploy of all four hosts.
`TestSlowGatewayClosesNoSocket` and `TestGatewayWithALastingByteDeficitClosesOnlySocketsOfItsBusyRooms` have these and other cases. Each figure is one seed.

| Bandwidth | Closes in small rooms: before; after | In the busy rooms, of about 100 on that gateway: before; without transfers; after | Small rooms' p99 after |
|---|---|---|---|
| 30% for 5 s | 1,057; 0 | 99; 0; 0 | 0.7 s |
| 60% for 30 s | 1,143; 0 | 106; about 25; 0 | 0.3 s |
| 30% for 30 s | 1,129; 0 | 101; 73; 34 | 0.4 s |

Half of the spectators can transfer. 40 ms of delay, 5% loss on the links and 90% of the bandwidth closed nothing before either.
With 5% loss towards clients too, one run lost a segment four times, which takes 3 s whatever the gateway does. The test therefore loses 1% there.

## Real processes

One of three gateways had its packets in a `tc` class with a 100 MB queue, or its process in a cgroup. 14,000 sockets included five rooms of 160, and that gateway needed 15 MB/s and 29% of a core.
All processes shared four cores of a busy machine. Each figure is one run.

| Fault | Closes before | After | Small rooms' p99 after |
|---|---|---|---|
| 35% of the bandwidth for 7 s | 3,113, and a violated time limit | 0, with 436 transfers | 324 ms |
| 60% for 16 s | 2,387, and a violated time limit | 0, with 509 transfers | 295 ms |
| 20% of its CPU time for 12 s | 0 | 0, with an earlier build | 487 ms |
| 10% of its CPU time for 12 s | 271 | **17, and a violated time limit** | |

The last case is open. The process gets under 3 ms per 100 ms, its iterations take up to a second, and clients acknowledge at once, so no byte limit begins.
Letting the timers' lateness drive that limit too closed 211 and 600 sockets in two runs, and was dropped.

## Transfers

The old gateway must deliver all that a socket lacks before the socket leaves, so a transfer saves nothing at first, and costs more the later it begins.
Transfers therefore get 80% of the byte limit. They begin once the controller has degraded the gateway, about 1.2 s after the fault.

## Longer rounds without an overload

With an interval of 20 ms at every level, on two server cores. Three alternating runs each; the machine was too busy for the p99 to be more than a hint.

| Rooms | Gateway cores: without; with | p50 (ms): without; with |
|---|---|---|
| Two with 10 editors, 200 spectators and 200 edits/s each | 0.61, 0.62, 0.59; 0.37, 0.37, 0.36 | Spectators are not timed |
| One with 500 sockets that all send, at 80 edits/s | 0.39, 0.32, 0.32; 0.34, 0.27, 0.39 | 9.2, 6.2, 5.6; 10.1, 7.2, 10.8 |
| One with 2,000 such sockets, at 100 edits/s | 0.99, 0.99, 0.96; 0.95, 0.93, 0.96 | 14.0, 15.2, 15.7; 16.6, 18.9, 18.2 |

In the quietest pairs, the p99 rose from 16 to 23 ms and from 36 to 47 ms. A room of 5,000 has a target of 50 ms, and is at 32 to 37, so the interval stays zero below `slow_spectators`.
On the fleet, hosts already write to a gateway only every 72 ms. An interval must double that to save packets, which by calculation leaves too little of the busy rooms' 200 ms.

## What failed

- **Deciding from the current sockets whether a room is large.** When the closes had left ten sockets, the room became small, and they got 7 s of output at once. That closed 257 sockets of small rooms. A stream now stays large.
- **Rotating every socket of a large room.** Sockets of quiet rooms took the turns and diluted the quota, so the output alternated between twice the rate and none. Only costly streams rotate now.
- **One sample per 10 ms.** A starved loop writes in one burst per 100 ms, so the probe had too few samples, and read a queue of 300 ms as none.
- **A minimum quota of 1 KiB.** Where packets are the limit, a smaller write saves nothing. The limit closed 30 spectators that 0.5.0 kept. The minimum is 4 KiB.
- **Confirming the queue with the links' median round trip.** Idle links showed it 1.1 s late. With TCP's acknowledgments of three keepalives, a fleet-shaped run's slowest edit at 30% fell from 2.3 to 0.6 s.
- **Leaving pacing as it was.** It took the intended queue of 100 ms for congestion, and slowed every medium room to rounds of 1 s. On real processes the small rooms' p99 was 1,147 ms, and 287 ms once the policy bounded those rounds.
- **Expecting round trips to show a CPU quota.** They end while the process runs, so the level never rose. The timers' lateness now counts too.
- **Using the pacing estimator as the signal** was not tried: with slow hosts, it takes Internet clients' jitter for a queue.

Adding the queue's growth to the controller lowered the small rooms' p99 at 30% by about a tenth. The first peak remains: a write that has waited 150 ms means that the newest will wait 500 ms.
