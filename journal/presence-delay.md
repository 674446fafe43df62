# How long a cursor waits for a packet

**Problem.** Cursors caused half of the writes between nodes, so each waited up to 50 ms per link to share one. On the reference
fleet, that raised their p50 from 8 to 40 ms. A fast network paid the same, although its packets are cheap.

## Options

The variants took turns for 10 s in one run of the reference fleet. A link's round trip was about 4 ms, and grew during the run.

| Least time between writes: to the host | To a gateway | Gateway-host packets per edit | Cursor p50, p99 (ms) | Edit p50 (ms) |
|---|---|---|---|---|
| 50 ms | 50 ms | 15.1 | 36, 92 | 13.8 |
| None | 50 ms | 17.2 | 20, 56 | 14.0 |
| 8 round trips | 8 round trips | 17.3 | 25, 79 | 15.7 |
| **None** | **8 round trips** | 18.5 | 17, 56 | 15.1 |
| None | 4 round trips | 22.8 | 11, 37 | 15.2 |
| 4 round trips | 4 round trips | 23.5 | 11, 38 | 15.5 |
| 2 round trips | 2 round trips | 24.8 | 10, 54 | 15.9 |
| None | None | 27.9 | 8, 38 | 16.6 |

No variant keeps all of both. The wait towards the host costs half of the latency and saves only two packets, probably because a
gateway's write replaces a bare acknowledgment. It was deleted. The other wait follows the link's smoothed round trip, up to 50 ms. That
includes the queues of the network and of both loops, so it is about a millisecond in an idle data center.

A room's socket writes had a third wait of 50 ms, for local values only. It now applies to all values, and only under CPU pressure.

## One rule for both waits

Eight round trips still doubled a cursor's median. These variants took turns for 10 s on the reference fleet, twice each (ef7d8c9, reverted by 0c4d6f4).

| Wait at the host; at the gateway | Packets between nodes per edit | Cursor p50 (ms) | Cursor p99 | Edit p50 | Cores of all machines |
|---|---|---|---|---|---|
| 8 round trips; by CPU pressure | 36.9, 37.7 | 21, 16 | 64, 57 | 15.0, 13.2 | 38.5, 39.2 |
| 2 round trips; none | 42.5, 42.9 | 10, 10 | 30, 34 | 14.3, 15.2 | 39.6, 40.8 |
| **By CPU pressure at both** | 45.1, 45.9 | 11, 8 | 51, 45 | 16.4, 13.7 | 40.2, 40.1 |
| By CPU pressure; none | 45.8, 46.3 | 9, 8 | 27, 28 | 15.4, 14.7 | 39.9, 40.3 |
| None | 45.7, 46.3 | 9, 7 | 36, 25 | 14.6, 13.1 | 39.4, 40.9 |

A fifth fewer packets save one core in forty, and edits gain no more than the floor varies. Every user sees a cursor's delay, so hosts now wait only under
CPU pressure. Where a network limits packets, `--presence-delay` selects the other side of that trade.

The gateway's wait sets the p99, because some of these gateways have a pressure of 0.3 to 0.6. Deleting it (23ca5e4, reverted by b3cc197) cost too much
at 14,000 `studio` edits/s on four cores: 133, 132, 130 us per edit in gateways instead of 93, 97, 100, and an edit p99 of 63, 109, 70 ms instead of 40, 38, 40.

Presence also waits while links queue; see [Recovering from a zone's cut](zone-heal.md#shedding-packets).
