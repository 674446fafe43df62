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

## Limits

- The events in flight when a flood starts still run: the lag peaks at 4.4 MB. With large frames, 40 windows hold 20 MiB,
  which would exceed a socket's limit.
- Since 0.6.0, a majority suffices only if all sockets have one address and subject, as in these runs. Otherwise [all must lag](bugs/one-slow-client-throttles-its-room.md).
- A minority that stays slower than the majority is closed, as intended.
- Throttling needs both the gateway and the host to have this change.
