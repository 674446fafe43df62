# Presence in a crowd

**Problem.** Cursors were an estimated third of a gateway's packets in the fleet, and their bytes grow with the square of a room's size.
In 0.5.0, 5,000 sockets that each sent 25 cursors per second received 1.1 GB/s, and their edits had a p99 of 2.4 s.
When 48,000 viewers left a whiteboard, its `leave` broadcasts were 27 GiB, and delayed the presenter by 1.7 s.

## An interval per room

Three clusters ran at once on the same two CPUs, each with `studio` at 500 rooms and 330 edits/s, for 12 s and with three seeds. The loop period was already in place.
That oversubscribes the CPUs, so only the ratios mean something.

| Least time between writes | Gateways (µs per edit) | Hosts | Cursor p50 (ms) |
|---|---|---|---|
| None | 465, 401, 428 | 324, 268, 284 | 3.8, 4.9, 2.7 |
| 30 ms per room at the gateway | 462, 374, 431 | 313, 270, 273 | 7.5, 9.0, 7.2 |
| That, and 30 ms per link at the host | 425, 379, 405 | 299, 261, 252 | 10.9, 11.7, 11.8 |

The gateway's interval alone drops 5 to 9% of the cursors, and saves hardly more than the noise: this workload's cursors arrive at random, and slowly in most rooms.
A mouse that reports at 120 Hz loses three quarters. Both intervals together save 5 to 9% of the gateways' time, and 3 to 11% of the hosts'.

The host's interval is per link, so it would also delay a cursor that has just begun to move. It therefore applies only to a room that had presence in the last 250 ms.
That variant is the default, and was not measured separately; it saves less than the third row. The interval is 30 ms rather than 33, because the gateway's ticks
of 10 ms would otherwise hold back most values of a client that sends at 30 Hz.

## A budget per recipient

| Option | Result |
|---|---|
| Write the first values that fit in a quota | Not built. The table is in the order of updates, so senders with a fixed phase could be starved. |
| Publish the table to all sockets in batches | Not built. An update moves its entry past the batch, so a socket late in a slow round would never see it. It also puts all large writes in one round. |
| **All values or none, and then a wait for their bytes** | Fair by construction. It needs four bytes per socket, which fit in padding. |

A fixed rate per socket is either too low for 50 people or too high for 50,000, so the rate is also a share of 32 MiB/s per room and loop.

## Leaves

Only `Type.Departure` knew whether a socket had a cursor, but it cannot know the room's size, and it adds a turn to each close and a packet to each cursor of a room on one gateway.

| Option | Result |
|---|---|
| Send a socket's first cursor through the room, which marks it | A commit per session and a wake per idle room, also in small rooms |
| Store a socket count | A write in `OnOpen`, which then cannot be repeated, and a count that a restore makes wrong |
| **The gateway's close event says that the socket had no value** | One bit, at format 6. `Socket.MayHavePresence` is true whenever that is uncertain. |

The whiteboard counts its sockets only after 64 such closes, so a small room never reads them. It stays large for a minute: otherwise the last 10,000 viewers would cause 50 million frames.
A crashed gateway's sockets are all announced, as before.

## Result

`bench/run.sh audience` has 50,000 viewers and 200 cursors at 30 Hz, and the viewers leave within 5 s. It ran alternately on 32 cores, with 0ea6e3b4's generator for both builds.

| Servers | p99 of edits: to editors; to viewers (ms) | Server cores | CPU time that the hypervisor withheld (s per run) |
|---|---|---|---|
| 0.5.0 | Sockets lagged by over 10 s, which violates P5, in all three runs | | 46, 4, 420 |
| 0ea6e3b4 | 108, 868, 487; 110, 885, 512 | 5.5, 4.6, 4.6 | 2, 138, 275 |

The goal of 250 ms was met in the one undisturbed run. No socket closed. Joining the 50,000 took 23 s instead of 11 in the undisturbed runs; [the fleet](fleet-recovery.md) showed the same.
