# What a slow gateway gives up

## Problem

In the full fleet's deploy at 0.5.0, one gateway machine was short of CPU, and closed 8,497 sockets. About 80% were in rooms without edits.
Ten busy rooms had 2.4% of its sockets and 89% of its bytes. Its packets passed a tunnel on its own cores, so the shortage was a queue outside the process.

**Why idle sockets close.** A gateway that hears nothing cannot know that no frame is due, so each room needs a confirmation within 2 s. That is within 1 s if most sockets wait.
A confirmation states a time on the gateway's clock, which the host knows only from the gateway's samples, so a queue in either direction ages it. A move needs the same queue several times.
[Pacing](write-pacing.md) saves packets but no bytes, and so could not shorten that queue.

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
`TestSlowGatewayClosesNoSocket` and `TestGatewayWithALastingByteDeficitClosesOnlySocketsOfItsBusyRooms` have these and 54 other cases. Each figure is one seed.

| Bandwidth | Closes in small rooms, before and after | In the busy rooms, of about 100 on that gateway | Small rooms' p99 after |
|---|---|---|---|
| 30% for 5 s | 1,057, 0 | 99, 0 | 0.6 s |
| 30% for 30 s | 1,129, 0 | 101, 73 | 0.4 s |
| 60% for 30 s | 1,143, 0 | 106, about 25 | 0.3 s |

40 ms of delay, 5% loss and 90% of the bandwidth closed nothing before either.

## What failed

- **Deciding from the current sockets whether a room is large.** When the closes had left ten sockets, the room became small, and they got 7 s of output at once. That closed 257 sockets of small rooms. A stream now stays large.
- **Rotating every socket of a large room.** Sockets of quiet rooms took the turns and diluted the quota, so the output alternated between twice the rate and none. Only costly streams rotate now.
- **One sample per 10 ms.** A starved loop writes in one burst per 100 ms, so the probe had too few samples, and read a queue of 300 ms as none.
- **A minimum quota of 1 KiB.** Where packets are the limit, a smaller write saves nothing. The limit closed 30 spectators that 0.5.0 kept. The minimum is 4 KiB.
- **Using the pacing estimator as the signal** was not tried: with slow hosts, it takes Internet clients' jitter for a queue.

Adding the queue's growth to the controller lowered the small rooms' p99 at 30% by about a tenth. The first peak remains: a write that has waited 150 ms means that the newest will wait 500 ms.
