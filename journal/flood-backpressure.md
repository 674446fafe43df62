# Backpressure when a room outruns its readers

**Problem.** `flood` on 40 gateways had closed the hot room's 5,000 sockets as slow readers. When most readers are slow,
the room is too fast, and its senders should wait. A few slow readers must not hold a room back.

## A decision per gateway

The first rule limited a stream to 10 events/s while it had over 256 waiting events and most of its own sockets were
blocked. With that rule, **the closes did not recur** in three runs on 32 cores and four on 10. Logging each gateway's
blocked sockets and largest backlog showed that the readers are the limit, and that the rule does not bound their lag:

- With 5,000 sockets, all 40 gateways held back, and still sent 365 events/s together. That is 1.8 million deliveries/s,
  all that the generator could read on 10 CPUs. The lag stayed at 3.0 to 3.7 MB for 25 s.
- With 600 sockets, all were blocked, but six gateways had too few waiting events to hold back. The lag reached 6.4 MB
  of the 8 MiB limit, and stayed near 4.8 MB. A gateway that has only senders would never hold back.

## A decision per room

Gateways report how many of their sockets are over 1 MiB behind. While that is more than half of the room's, and at least
two, the host gives every stream an interval that adds up to 100 events/s.

| Variant | Largest lag of a socket after the start, 1,800 sockets |
|---|---|
| Full windows as soon as most sockets have caught up | 1.7 to 4.4 MB, with bursts of 10,000 events |
| **A window that starts at one event and doubles every 250 ms** | 1.3 to 1.7 MB |

Pausing the room's turns on the host was not built. Its queue is first in, first out, so at 100 events/s the last
gateway would pass its stall timeout.

`bench/moves.sh flood`, alternating on an idle 32-core machine:

| Build | Closed sockets | p99 of other rooms (ms) | RSS of 40 gateways (MiB) | Million deliveries/s in seconds 6 to 8 |
|---|---|---|---|---|
| 441f453 | 0, 0, 0 | 34.3, 8.5, 9.5 | 2,012, 1,876, 1,864 | 4.0, 13.9, 13.0 |
| 2d51c2f | 0, 0, 0 | 7.4, 7.9, 8.5 | 1,819, 1,971, 1,878 | 12.8, 13.2, 13.8 |

The first run of 441f453 waited for its virtual CPUs.

## Floods and slow readers

A majority is not enough evidence: two sockets that had stopped reading held a third client at 100 round trips/s, although it sent them nothing.

| Rule | Result |
|---|---|
| Throttle only if every socket lags | Built, and wrong. We guessed that all sockets lag in a flood, but one that has just reconnected does not, so the first close ended the throttling for good. The stock `flood` has one identity, which kept the majority rule and hid that. |
| Ignore sockets that have just opened | Not built. One fast client would still close all other readers of a flood. |
| Count only the sockets that read at some minimum rate | Not built. The readers of a large flood get about 50 KB/s each, and a gateway sees their progress only when the kernel's buffer drains. |
| Require more lagging sockets | Not built. A flood would close the readers of every small room. |
| A majority, and over 1 MiB/s of output for the lagging sockets together | Chosen first. A few slow readers leave the room a high rate, and the readers of a large room are protected at almost any. The rate is a judgment, and was not tuned. |

An independent tester, a model, wrote both workloads. The flood has 300 sockets of two subjects and edits of 1 KiB, for 8 s on 3 CPUs. Its first and last rows ran alternately.
The other figures for 0.5.0 and for "every socket" are the tester's.

| Rule | Readers closed by the flood | Round trips/s beside two stalled sockets (HTTP, WebSocket) |
|---|---|---|
| A majority (0.5.0) | 0, 0, 0 | 100, 100 |
| Every socket | 1,068, 1,250, 1,472 | 100, 100 |
| A majority and a rate | 0, 0, 0 | 863, 1,799 |

With six sockets and edits of 4 KiB, one run each closed 3 readers under 0.5.0 and 5 under the chosen rule.

## A rate per socket, and a survey

The summed rate failed in both directions. Two readers of 100 KiB/s closed under a flood of 400 KiB/s, and a hundred slow sockets throttled a room at 10 KiB/s.
No threshold can fix both: each case is one sender and lagging readers with two identities. What differs is whether slowing the sender helps anybody, and whether it harms a third client.

So while most sockets lag, the host asks each gateway four times per second how many of those still read, and which clients keep up. Other rooms pay nothing for that.

| Finding | Rate per socket | Why |
|---|---|---|
| Most lag and read, and at most one client keeps up | 64 KiB/s, and at most 100 events/s | That one client may be the sender. At this rate, a sender's 512 KiB of input take 8 s, within its 10 s. |
| Otherwise | 1 MiB/s | With no limit, two clients that have just reconnected would end the throttling, as under the rule "every socket" above. |

**Wrong guess** of the table above: that a gateway cannot see its readers' progress. `TCP_NOTSENT_LOWAT` shows it every 128 KiB. A socket that has just begun to lag counts as reading for 4 s,
because waiting for the evidence would add up to 2 MiB to a lag that already peaks at 4.4 MB. Stalled sockets can thus slow a room's only other client for 4 s.

Each gateway is charged for the output of its own turns, so a flood through one no longer limits the events of the others. Pausing turns on the host was rejected again, without a trial:
40 windows of 256 events take 100 s at 100 events/s, and a sent event has 10 s.

| Simulation with frames of 4 KiB at 100/s | Summed rate | Now |
|---|---|---|
| Two readers of 100 KiB/s, for 40 s | They close | They get every frame |
| Ten such sockets of two clients, and a fast viewer: frames answered of 1,500 | 922 | 1,500, within 5 |
| Ten stalled sockets of two clients | 866 | 1,138, and the full rate after the first 7 s |

On real processes with three server CPUs and one for the generator, one run each: a flood of 300 sockets closed none under either rule. One of 1,500 closed 746 sockets before the
[turn queue](turn-queue.md) and this rule, and none with both. The 5,000 sockets of `flood` were not run again.

## Limits

- The events in flight when a flood starts still run: the lag peaks at 4.4 MB. With large frames, 40 windows hold 20 MiB,
  which would exceed a socket's limit.
- Readers below 64 KiB/s close, and so do those below 1 MiB/s while two other clients keep up.
- Clients without a token behind one address count as one, so their room waits for a lagging majority.
- A minority that stays slower than the majority is closed, as intended.
- A gateway of 0.5.0 answers no survey, so during an upgrade its lagging sockets count as stalled.
