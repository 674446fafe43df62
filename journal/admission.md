# Admitting work at the bottleneck

## Problem

Join permits were per host and loop, and each limiter started with four. A gateway therefore admitted more joins as the fleet grew,
although their snapshots share its one interface. A permit also ended at the commit of the open event, before a large snapshot had been transferred.

## Joins

`TestJoinBurstBesideEdits` sends 6,000 joins of 10 KiB through an interface of 4 MiB/s. `TestHostsWithLimitedBandwidthRecoverFromAnOutage` has
the opposite bottleneck: 16 gateways rejoin 8 hosts of 200 kB/s. Each cell is one seed of the simulator.

| Design | p99 of edits beside the burst: 2 hosts | 120 hosts | The limited hosts |
|---|---|---|---|
| A limiter per host | 786 ms | Undelivered; 293 sockets closed | Recover |
| One limit per loop, of at least 16, held until the snapshot has left | 307 ms | 307 ms | 1,474 sockets of about 5,300 after 100 s |
| The same, with a cap per host that halves while its link queues | 352 ms | 303 ms | Recover |

The second row was a wrong guess: a constant minimum of 16 seemed small. The loop's limit follows the fastest joins, so it cannot protect a slow host.
The cap costs throughput when there are few hosts. The burst took 23.6 s instead of 19.8 s with two, and 20.0 s either way with 120.

A stalled peer's probe first expired after a second, like any permit. A host that answered nothing then received 42 of 100 joins,
where the test allows 24. A probe now lasts until its stream's deadline.

**A permit does not cover the TLS handshake.** That was rejected on paper. The room, and so the loop, is unknown until after the handshake, and an anonymous client could
hold all permits with unfinished handshakes. `MaxHandshakeRate` and `MaxPendingHandshakes` bound that work instead.

## Steady rooms in an overload

`TestSteadyRoomsInOverload` offers three times what a host can commit. A steady room's second edit within one round of the fair queue had to wait for the next round.

| Unused share that a room can save | p99 of steady rooms | Edits committed per second |
|---|---|---|
| None | 926 ms | 4,692 |
| Two small batches | 106 ms | 4,691 |

## Mass wakes

6,000 rooms move, hibernate, and then get 12,000 edits within a second. The servers are processes on four cores of a busy machine. Each cell is one run, and gives
the closed sockets and the p99 of 50 other rooms over the whole run of 14 s.

| | aa4d36d | With the 10 s deadline for frames long after a move |
|---|---|---|
| `New` takes 2 ms | 2,462; 74 ms | 0; 55 ms |
| A read of 100 KiB per edit | 0; 72 ms | 0; 68 ms |

Hosts advertise no wake capacity, so wakes that need more than 10 s in all still close their senders.

By reading, the reads' log volume comes from the rule that a room's next edit logs the replies which their gateway has not acknowledged. A repeated
read would otherwise see that edit. In a mass wake both wait for the same wake, and so share a commit. Holding the edit's commit until the acknowledgment would
avoid the logging, but would let one gateway delay a room's edits. It was not tried.
