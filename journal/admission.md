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

### Rejoins after a zone heals

On 42 machines, 115,000 rejoins raised the p99 of open sockets to 7 times its value before the cut. The aim was a rejoin that costs 20% less. **None was found.**

These are the link writes per rejoin, including the end of the stream that it replaces. They are from one seed of the simulator's zone heal with unlimited interfaces, less its steady traffic.

| Last message of the write | Writes |
|---|---|
| `Attach`, for the join or the end | 1.3 |
| `Attached` | 1.0 |
| `Detach` | 0.8 |
| `Outputs`: the snapshot, and the broadcast of the old socket's close | 3.0 |
| `Events`: acknowledgments | 1.0 |
| Store requests and replies | 2.2 |
| All writes from or to a host | 9.7 |

| Option | Gain |
|---|---|
| `Attached` of a new stream waits for the link's next write | 8% of those writes. Not kept: a large event waits for `Attached`. |
| A host remembers where it last redirected a room | None in the simulator, whose rooms are on their hash-placed hosts. After deploys, 0.8 of the real joins were redirected, at 4 writes each. By estimate, half of those repeat a room, and save 2 writes: 6%. |
| Gateways ask the store for the owner | Not built. It would take all redirects off the hosts, about 25% of their writes per rejoin, but needs a link from each gateway loop to each store. |
| Permits in batches per host | Not built. After a redirect, the joins of a batch have different owners. |

A profile of real processes had 1,200 joins and closes per second, TLS, and rooms that hibernate after 1 s. Client handshakes took 36% of the gateways' CPU time, and system calls 29%.
On the hosts, system calls took 25%, all turns 13%, and the open handler with its snapshot 6%. Avoiding the wake therefore gains little.

The real run had a larger cause. The healed zone's hosts returned as degraded, and held 1% of the rooms after 10 s and 13% after 20 s. In the second ten seconds, four of nine host machines ran 80% of the turns.

**The simulator's queues of 2 s were first blamed on the minimum of permits. That was a wrong guess:** with one permit per loop, the p99 was still 2.0 s. The first snapshots made the hosts'
keepalives 250 ms late. The healthy gateways took that for a proxy, and raced handshakes through relays. Each late test started two more, up to eight, so test handshakes alone filled the interfaces for 1.4 s.
A race of handshakes now keeps to the relays that it starts with. The minimum matters only after that.

Each cell has seeds 1 to 3, and gives the p99 of the other zones' sockets in the 12 s after the heal, and how many of their sockets closed.

| Design | Host machines of 2,500 kB/s | 1,750 kB/s |
|---|---|---|
| Before | 2.46-2.62 s; 0 | 6,499-6,847 closes |
| The bound on relays alone | 1.36-1.47 s; 0 | 5,810-7,413 closes |
| A cooldown of permits alone | 2.20-2.36 s; 0 | 6,390-6,800 closes |
| **Both** | 1.11-1.23 s; 0 | 1.90-2.13 s; 0, 141 and 238 |

The cooldown starts at a queue of 100 ms, so that the bottleneck stays busy. It was not measured on real machines. The first round of permits still queues for over a second, because nothing has been answered yet.

These did not prevent the collapse at 1,750 kB/s, in one seed each: no races while the gateway's typical delay exceeds 50 ms, which is known too late; no races of connects;
and returning the loop's limit to its minimum when a link queues.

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

That table dilutes the wake in a longer run, and so hid that other rooms were slow during it. In the runs below, a second generator drove the 50 rooms of
`bench/workloads/mass-wake.yaml` and `mass-wake-reads.yaml`, for 8 s around the wake, or 13 s around a larger one. All servers shared four cores, and both generators a fifth. Other work on the
machine changed its speed by a factor of two or more between runs. Each value is one run.

| 6,000 rooms | Before (323acbd) | With the work queue and the reply wait |
|---|---|---|
| `New` takes 2 ms: p99 of other rooms | 223, 118 ms | 62, 69 ms |
| The slowest waking edit | 5.4, 4.5 s | 5.8, 4.8 s |
| Reads of 100 KiB: p99 of other rooms | 4,063 ms | **152, 116, 105 ms** |
| Output that commits logged | 666 MB | 6.8, 5.2, 5.5 MB |
| The same while the stores compact: closed sockets; p99 | 4,885; 7,143 ms | 0; 201 ms |

No other run of that size closed a socket. With reads, the goal of 100 ms is **missed** in the two seconds in which the gateways receive the 24,000 frames. The p99 is about 40 ms afterwards.

With reads, 12,000 rooms closed no socket and others had a p99 of 126 ms. The generator was saturated in all runs with reads, and so spread the load.
With `New`, 12,000 rooms closed no socket and others had a p99 of 47 ms. **18,000 rooms closed 2,031,** with a p99 of 43 ms. Their constructors alone need 31 s of CPU time, and a frame has 10 s.

**Hosts advertise no wake capacity.** It would move the queue to the gateways, where the same 10 s apply, so it could prevent no close. The host's queue is first-in, first-out
within a priority, and holds at most one entry per room. Its events are bounded by the gateways' windows. Other rooms' frames waited at most 29 ms at p99 for those windows.

### One queue per host

`workqueue.Queue` replaces the work window, the paced queue and the admission of moves, and holds the limit on leaving rooms. Priorities replace due times.
A scan no longer ages, because its event now has 10 s. The copy window stays: it counts the chunks of one move on one link.

Drains and maintenance still need a rate, because a room that waits only for a store is cheap to start and costly in bulk; see [drain-pacing.md](drain-pacing.md).
A `Backlog` gives the queue one entry at a time, from a token bucket.

Other rooms were slow because three hosts ran 12 constructors on four cores, and each thread on an edit's path waited for the kernel.

| Constructors per host | p99 of other rooms (ms) | Slowest waking edit (s) |
|---|---|---|
| Up to 4 | 223, 110 | 5.4, 4.6 |
| Up to 2 | 98, 89 | 5.6, 6.3 |
| 1 | 87, 49 | 6.9, 5.8 |
| **A rate: all cores without CPU pressure, and a quarter at full pressure** | 62, 69 | 5.8, 4.8 |

With a limit of one worker, a single slow constructor would stop all wakes. A rate has no such case, and does not depend on the latency of loads.

Moves did not change measurably. Separate runs of one build gave 800 to 6,300 moves/s on that machine, so the two builds ran at the same time on the same four cores,
with `--move-rate 1000000`. Six drains reached 9,600 to 17,900 moves/s before, with a median of 12,400, and 9,700 to 14,700 after, with a median of 13,600.
In three earlier pairs, whose builds also differed in other commits, the later build was 2 to 27% slower. In virtual time, a drain of 20,000 rooms takes 1 to 4% longer.
13,000 small rooms drained in 2.55 s before and 2.52 s after.

### Replies in a mass wake

A room's next edit logs the replies that their gateway has not acknowledged, because a repeated read would otherwise see that edit. In a mass wake
both wait for the same wake, and so shared a commit.

| Design | Result |
|---|---|
| Every large reply is a blob | Rejected on paper: a crash closes the socket. |
| Only the reader's own edit logs its reply | Rejected on paper: that is the case here. |
| Hold the edit's commit | Rejected on paper: a load waits for earlier writes, and would have to know about the hold. |
| The next turn waits for the acknowledgment, for up to 250 ms | 34 and 86 MB instead of 666. A second read behind an undelivered reply waited too, which a crash test forbids. |
| **Only the events that were already queued wait** | Kept, so a room without a queue never waits. |

The wait changes no rule of the log. Two things that were logged needlessly no longer are: a reply that its own gateway has acknowledged
while another gateway keeps it in the outbox, and the replies that follow a batch's last edit.

A wake keeps its slot until its reply has arrived. These runs began while the stores compacted.

| Slots | p99 of other rooms (ms) | Closed sockets |
|---|---|---|
| 32 | 373, 336, 504 | 0 |
| 8 | 100 | 464 |
| **32, and a reply holds one more per 32 KiB** | 201 | 0 |

## Overloads on real processes

**Handlers are the bottleneck.** A lane was first-in, first-out beyond four saturating rooms per core, so a steady room's turn waited for a batch of every busy room.
Rooms with more than one batch waiting for over 100 ms now have a second queue, which keeps half of the lane.

| p99 of steady rooms (ms) | One queue | Two |
|---|---|---|
| `overload-handlers`, four server cores; the steady rooms have their own generator | 590 | 190, 126 |
| 100 rooms with 200 us per edit, two server cores | 819, 844 | 352, 324 |
| `TestSteadyRoomsBesideOverloadedHandlers`, simulated | 190 | 10 |

Hosts then got 2.9 instead of 3.2 of the four cores. Goodput was not measured. Before that change, 950 busy rooms on two cores made one run close sockets 70 ms after the checker's limit. Two runs after it did not.

**Sockets and commits are the bottleneck: the goal of 250 ms is missed.** [Later work](overload.md#steady-rooms-at-three-times-the-capacity) came closer. Half of `overload` ran on two server cores, with the steady rooms in their own generator.
Goodput varied from 21,000 to 90,000 edits/s, and by a factor of two between equal runs, so no variant was kept.

| Variant | p99 of steady rooms (s) |
|---|---|
| Unchanged | 3.4, 1.4, 2.7, 1.8 |
| The link window aims at 40 ms of queueing instead of 100 | 0.7, 2.1, 2.2 |
| At 25 ms | 1.4 |
| At 40 ms, and 128 events per iteration instead of 512 | 3.1 |
| At 25 ms, and 128 events | 1.0 |
| At 20 ms, and 64 events | 3.4 |
| A socket with a backlog is read at most once per second | 1.3 |
| That, 40 ms and 128 events | 0.7, but a socket closed 70 ms late |

In the best runs, a steady edit's round trip from its gateway took 150 to 270 ms at p99, and an iteration of the gateway's loop 110 to 220 ms. The edit meets one
iteration on its way in and one on its way out. Each gateway had a third of a core, most of which went to socket calls, so the order in the window cannot reach the goal.
