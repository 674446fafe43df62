# Figures that have not been measured again

The method is that of [Moves and failures](../docs/performance.md#moves-and-failures).

The following ran on earlier builds, on 8 to 10 cores of a busy machine of the same type.

| Case | Result | Source |
|---|---|---|
| Median pause with 1 KiB, 64 MiB, 5,000 sockets | 1.4, 1.5, 2.1 ms; one commit and two hops take 1.5 ms | `bench/pauses.sh` |
| Moves per room in a deploy of 12 hosts | 1.07 without a spare host, and 1.00 with one | `--rolling-deploy` |
| The host of a 5,000-socket room crashes (32 cores) | Slowest edit: 190, 149 ms; no socket closed | `hot-room-crash` |
| Five of 15 hosts drain at once | 8,000 rooms in 0.9, 1.6, 1.6 s; no socket closed | `drain-third` |
| 7,500 clients have no host for 3 s | All join again; the slowest join takes 10, 13, 12 s | `hot-room-outage` |
| 8,700 clients of a gateway reconnect | The slowest join takes 1.4, 1.3, 0.9 s | `reconnect` |
| Busiest host's CPU over the mean, after shedding | 1.02, 1.01, 1.03 | `shedding` |

**Isolation.** `roomd chaos --profile single --faults isolation --duration 30s` cuts off one node at a time for 0.2 to
6 s, at about 300 edits/s. Seeds 1 to 3 ran on 10 CPUs, at a load average of 4 to 39. The slowest edit took 0.52, 0.96,
0.57 s with a host isolated (nine faults in all), and 0.02, 0.43, 0.06 s with a store (six). No socket closed.

**A kill with costly handlers.** In shortened runs at d12a08a, with two surviving hosts, the p99 was 0.72, 0.53 and 0.50 s, and the maximum 0.77 s.

**Fleet.** Two earlier runs on 27 quieter machines had a p99 of 50 (38) and 44 (34) ms in the restart.

## Faulty rooms

An earlier run of the overflow, on starved CPUs, also had one exit. It failed because the turn timed out first, so `status` named that as the cause.

## TLS and memory

`roomd bench --tls` encrypts client connections and links. With `small-rooms` at 36,000 edits/s, in two runs of an earlier build, by the method of [Throughput](../docs/performance.md#throughput). A third run, with heavy CPU steal, had a p99 of 5.9 s in plaintext.

| Measure | Plaintext | TLS |
|---|---|---|
| p99 (ms) | 79, 53 | 111, 102 |
| Server CPU per edit (µs) | 90, 81 | 94, 92 |

[Memory per socket](../docs/performance.md#memory-per-socket) in KiB, of an earlier build on a busy machine:

| Sockets | Goal | Three runs | Previous release |
|---|---|---|---|
| Idle beside active rooms (`bench/run.sh idle-sockets`) | 2 | 1.6 to 1.8 | 2.1 to 2.2 |
| Idle, with `--tls` | 10 | 6.3, 6.4, 6.4 | 6.7, 6.3, 6.4 |
| With TLS, each alone in a room, after one edit of 17 KiB | 10 | 9.0, 9.0, 9.2 | |

## The fleet's deploy and faults on aa4d36d

**The last run of the timetable failed at each size, so 250 and 1,000 machines have not been run on this code.**
In none of them did the deploy or a fault before the gateway's power loss close a socket or violate a promise.

| Machines | Violated promises | Closes that fail the run |
|---|---|---|
| 27 | **P5 in 34 rooms,** in the 15 s after a zone cut healed | **40** at 108,000 edits/s |
| 102 | **P5 in 75 rooms,** likewise | **About 5,000** in the final read of all rooms |
| 100 with one core, and 3 controllers; 208,000 sockets | None | **819** in the final read |

- After the heal, reconnecting clients saturated one gateway's machine. Frames waited for seconds between it and its clients, where no gateway can time them.
- The final read keeps 128 rooms in flight per generator, a minute after the heal, when most rooms are still in two zones. Hosts on saturated
  machines then needed over 2 s to wake rooms that had moved.

A run with a violation has no figures, so those below are from the preceding run at each size, on 40f716e. [The journal](fleet.md#the-timetable)
has all runs. Latencies are in ms, with the p99 of the [network floor](../deploy/README.md#fleet) in parentheses.

| | 27 machines | 102 machines |
|---|---|---|
| Sockets; rooms; busy rooms | 194,000; 42,000; 1 | 834,000; 180,000; 4 |
| Hosts, gateways, stores | 24, 24, 18 | 120, 72, 30 |
| Edits/s, without the busy rooms | 2,330 | 10,000 |
| p50, p99 before the busy rooms start | 15, 35 (27) | 22, 92 (74) |
| p50, p99 beside them | 18, 52 (47) | 31, 120 (90) |
| p50, p99 while all hosts restart at 2,000 moves/s | 23, 89 (71) | 31, 116 (90) |
| p99 near a move | 120 | 154 |
| p99 of the busy rooms, before and in the restart | 129, 252 | 240, 328 |
| A host stopped for 10 s: slowest edit | 479 | 740 |
| A host's and a store's machine delayed by 40 ms: p99 after 5 s | 59 | 101 |
| Power loss on a store's machine: slowest edit | 471 | 555 |
| The active controller killed: p99 | 45 | 111 |
| Power loss on a gateway's machine: closed sockets | 31,300 | 22,500 |
| A zone cut off for 10 s: closed sockets | 37,300 | 262,000 |
| Clients with a socket 10 s and 20 s after the heal | 99.0%, 99.98% | 98.7%, **99.5%** |
| Final read of all rooms: closed sockets | 0 | 0 |
| Verdict | Passed | **Failed:** 6,071 late closes after the heal, from a defect that is since fixed |

**The goal, a p99 of 50 ms and 1.25 times the floor with 2 million sockets, is missed.**
