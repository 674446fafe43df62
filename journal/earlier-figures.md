# Earlier figures and single runs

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

## Single runs of aa4d36d, beside 0.2.0

[Performance](../docs/performance.md) gives the ranges of these runs, and their methods. "This build" is aa4d36d or a commit just before it, and "the previous release" is 0.2.0 (36ae850).

### Moves and failures

Only in `deploy` did the previous release alternate with this build, without `subprotocol_share`, which it cannot serve.

| Goal | Result | Previous release | Met | Name |
|---|---|---|---|---|
| Edits that meet a move, at 2,000 moves/s: p99 within 1.25 times the usual | 8.2, 8.3, 8.0 ms, which is **1.51, 1.73**, 1.11 times; 20,000 such edits per run, at 2,200 moves/s | 7.7, 8.6, 7.4 ms; 1.14, 1.41, 1.17 times | **[in one run](ready-instances.md#the-stages-of-the-slowest-edits)** | `deploy` |
| The same with costly handlers: within 2 times and 25 ms | 20.5, 24.1, 22.5 ms, which is 2.00, 1.66, 1.53 times, at 2,600 to 3,500 moves/s | 4.3 to 5.9 s, with closes | yes | `costly-handlers` |
| Unmoved rooms during a drain to the only other host: p99 within 1.2 times the usual | 21.0, 19.7, 15.9 ms, which is **1.44, 1.45, 1.36** times | 21.3 ms; 1.65 times | **[no](drain-pacing.md#stages-and-profile)** | `drain` |
| Drain 13,000 `studio` rooms in 3 s, within the goals above | 2.54, 2.56, 2.58 s. Edits that met a move: p99 **102, 19, 17 ms** | 2.58 s | 3 s: yes. **Latency: no** | `drain` |
| 20,000 moves/s of small rooms | To two hosts: **17,900; 17,000; 18,400**. To one: **11,100; 11,400; 11,800** | 10,000 to 21,800 | **no** | `move-rate` |
| A host with 13,000 rooms fails: p99 within 1 s, and maximum within 1.5 s | p99 if killed: 0.34, 0.43, 0.39 s. Stopped: 0.70, 0.73, 0.67 s. Stopped with the active controller: 0.74, 0.75, 0.75 s. Maximum 0.83 s | p99 0.42 to 1.11 s | yes | `failures` |
| The same with one surviving host | Stopped: p99 1.00, **1.04**, 0.87 s; maximum 1.15 s | p99 1.31 s | **in two runs** | `last-survivor` |
| The same for a store | p99 if killed: 0.02, 0.02, 0.05 s. Stopped: 0.35, 0.36, 0.34 s. Maximum 0.44 s | Maximum 0.45 s | yes | `failures` |

In the first run of `drain`, the hypervisor withheld 6% of the CPU time, and **one socket closed** with 1013 (`overload`).

### Throughput

Each value is one of three runs, which alternated with those of the previous release. The clusters of [Memory per socket](../docs/performance.md#memory-per-socket) ran on other cores beside the first three rows.

| Workload | Edits/s | p99 (ms) | Previous release |
|---|---|---|---|
| `small-rooms` | 41,000 | 51, 50, 60 | 96, 46, 49 |
| `hot-room --only-class` | 200 | 37, 34, 32 | 36, 35, 33 |
| | 1,500 | 51, 47, 47 | 48, 48, 45 |
| `studio` | 17,000 | 47, 54, 48 | At 11,000: 45, 57, 47 |

`bench/peers/run.sh -measurements small -duration 5s` finds the highest rate of `small-rooms` at a p99 of 50 ms, to 10%:

| This build | Previous release | The best peer, centrifuge with Redis |
|---|---|---|
| 38,000; 34,700; 38,000 | 34,700; 34,700; 38,000 | 21,600; 21,600; 23,700 |

**`studio` misses its goal,** twice the previous release's rate. The ratio is about 1.5. That release ran on another machine of this type, and without `subprotocol_share`, which it cannot serve.

CPU time per edit, in µs:

| Workload | Edits/s | Gateways | Hosts | Three stores | Previous release, in that order |
|---|---|---|---|---|---|
| `small-rooms` | 41,000 | 40 | 20 | 19 | 44, 18, 18 |
| `studio` | 17,000 | 85 | 42 | 57 | At 11,000: 129, 64, 93 |

Memory per socket, in KiB:

| Sockets | Goal | Three runs | Previous release |
|---|---|---|---|
| 15,000 idle | 2 | **2.2, 2.2, 2.2** | 1.9, 2.0, 1.9 |
| 33,000 idle (`--rooms 6600 --processes 2`) | 2 | 1.9, 2.0, 1.9 | 1.6, 1.6, 1.6 |

### Moving and flooding a large room

| Goal | Previous release | This build | Met |
|---|---|---|---|
| A move pauses the room for at most 50 ms | | Longest of ten: 13, 33 ms | yes |
| Under `flood`, memory is bounded | 49 MiB per gateway | 46 to 47 MiB | yes |
| Other rooms' p99 stays within 2 times the 8.3 ms of the first row's first run | 33 ms | **48**, 11, 13, 13, **20** ms | in three runs |
| Sockets closed under `flood` | 0 | 0, **14**, 0, 0, 0 | |

Other tenants took 1.8 cores from the previous release's flood, and 3.5 and 0.6 from this build's first two. The other three, and the second move, ran on another machine of this type. The generator reads only 600 to 900 of the room's edits per second,
so a few of the first edits can wait the 10 s that close their senders.

### Costly handlers

| Goal | Result | Previous release | Met |
|---|---|---|---|
| Beside 1.5 cores of 5 ms handlers, other rooms' p99 stays within 1.5 times | 4.0, 4.0, 4.7 ms, against 5.6, 5.1, 4.4 ms alone | 877 ms | yes |
| Handlers use 6.5 cores at a p99 within 50 ms: 1 ms per edit | 17, 17, 16 ms at 6.6 cores | | yes |
| The same with 200 µs per edit | **532**, 37, **3,179** ms, with the host at 7.7 cores | Stops at 1.1 cores | **[in one run](turn-scheduler.md#handlers-of-200-µs)** |

### Faulty rooms in 10 minutes

| Name | Faults | Host exits | Other sockets closed | Previous release's exits in 2 minutes |
|---|---|---|---|---|
| `hang/handler` | 109 | 1 | 0 | 13 |
| `overflow/handler` | 1,016 | 1 | 0 | 11 |
| `exit/task` | 1,490 | 1 | 0 | 84 |
| `panic/new` | 1,598 | 1 | 0 | |

### Limits of one process

| Processes | Edits/s | Utilization of the loop | p99 (ms) |
|---|---|---|---|
| One host | 30,000; 45,000; 60,000; 90,000 | 49%, 63%, 87%, 91% | 39, 43, 49, 91 |
| Three stores, each with every shard, and four hosts | 200,000 | 53% | 58 |

Offered 320,000 edits/s, those stores and hosts commit about 260,000, with a p50 of 2.2 s.

### Overload

| | Previous release | This build |
|---|---|---|
| P5, with the checker's default limits | Violated in 1,543 rooms | Held, held |
| Goodput (edits/s) | 79,000; 60,000 | 110,000; 100,000 |
| Steady rooms' p50 (s) | 3.9 | 0.57, 0.52 |
| Steady rooms' p99 (s) | 44% undelivered | **3.2, 2.5** |
| Closes with 1013 | 10,618 | 5,024; 4,882 |

The previous release's last three rows are from its second run, with both pause limits at 90 s. Steady rooms now lose no delivery, but
**[still bear part of the overload](flow-control.md#backlogs)**. In two more runs, other tenants took a quarter of the machine. P5 held, but goodput
was about 30,000 edits/s, and 5 to 8% of the steady rooms' deliveries were missing at the end.

In `overload-end`, the previous release had not recovered after 14 s.

### Peers

roomd is 0.2.0 here. In the large room, the first round began at a load average of 26, and the others at 3. The generator ran 17 to 19 ms late at the two highest rates.

| System | Synced copies | p50 at 200 edits/s (ms) | `small-rooms` edits/s, p99 <= 50 ms | 5,000-socket room, edits/s, p99 <= 100 ms | KiB per idle socket |
|---|---|---|---|---|---|
| roomd, ten processes | 3 | 1.5, 1.6, 1.4 | 41,600; 31,700; 34,700 | 270; 1,670; 1,830 | 3.6, 3.6, 3.6 |
| Centrifugo 6.9.1, Redis 8.8 | 1 | 1.1, 1.2, 1.0 | 13,000; 11,900; 15,600 | 3; 4; 5 | 41, 38, 43 |
| centrifuge 0.40.1, Redis 8.8 | 1 | 0.9, 1.5, 1.0 | 21,600; 21,600; 18,000 | 5; 5; 7 | 13, 14, 13 |
| NATS JetStream 2.15.3 | 3 | 2.4, 1.9, 1.8 | 7,600; 10,000; 8,300 | 3; 4; 6 | 54, 54, 52 |
| workerd 1.20270101.1 | 1 | 2.5, 1.3, 1.0 | 3,700; 3,100; 3,700 | under 2 | 102, 102, 101 |

| Server | Synced copies | Updates/s | p50 at that rate (ms) | roomd's ratio |
|---|---|---|---|---|
| roomd, ten processes | 3 | 29,300; 49,400; 53,800 | 28-32 | |
| @y/websocket-server 0.1.1, four processes | 1 | 26,900; 41,500; 38,100 | 8-12 | 1.1-1.4 |
| Hocuspocus 4.11, four processes | 1 | 19,000; 24,700; 29,300 | 9-16 | 1.5-2.0 |
| @y/websocket-server 0.1.1, one process | 1 | 9,500; 12,300; 8,700 | 7-19 | 3.1-6.2 |
| Hocuspocus 4.11, one process | 1 | 6,700; 6,200; 8,000 | 10-13 | 4.4-8.0 |

### The reference fleet

| | Previous release | This build | `--presence-delay 50ms` | Room affinity | Mean state of 100 KiB |
|---|---|---|---|---|---|
| Commits per edit | 2.91 | 1.47 | 1.48 | 1.53 | 1.53 |
| Log per edit and replica (KB) | 3.6 | 2.3 | 2.3 | 2.3 | 2.4 |
| Packets between nodes per edit | 58 | **46** | 35 | **23** | 48 |
| Cores of gateways, hosts and stores together | 12.1 | 10.9 | 10.2 | 9.3 | 11.6 |
| Edit p50, p99 (ms) | 12, 28 | 12, 29 | 11, 25 | 10, 24 | 11, 27 |
| Network floor, p99 (ms) | 24 | 23 | 21 | 20 | 21 |
| Cursor p50, p99 (ms) | 7, 20 | 6, **33** | 20, 57 | 2, 10 | |

| Case | Busy room's p99 (ms) | Other rooms' p99 (ms) | The same without it | Ratio |
|---|---|---|---|---|
| Steady | 123, 116, 120 | 35, 33, 41 | 33, 26, 27 | 1.05, 1.25, **1.50** |
| It moves every 4 s | **154**, 122, 120 | 50, 30, 38 | 33, 26, 27 | **1.51**, 1.15, **1.38** |
| All hosts restart in 20 s | 141, 121, 126 | 53, 37, 43 | 32, 50, 39 | **1.65**, 0.75, 1.09 |

The first two rows compare with the median of a run's three windows without the room, and the last with a second restart.

- The busy room meets its goal of 150 ms in eight of nine windows. **Other rooms meet theirs, a ratio of 1.25, in five.** The network floor rises by about
  the same ratio, [mostly from the room's bytes](write-pacing.md#what-the-other-rooms-pay-for), which pacing cannot reduce.
- No socket closed under load, and no promise was violated. With 100 KiB, **the generators' final read of all rooms closed 2,437 sockets** with `handoff timeout`.
  In the second run it closed none. The first run's servers were stopped before that read.

| Fault | First run | Second run |
|---|---|---|
| None: median of the 20 s before each fault | 42 (38) | 39 (32) |
| Host: 40 ms of delay | **65** (47) | **49** (37) |
| Store: 40 ms of delay | 47 (32) | 43 (30) |
| Host: 5% loss | **89** (59) | 36 (31) |
| Store: 5% loss | 43 (39) | 39 (31) |
| Host: stopped for 90 of every 100 ms | 50 (32) | 40 (32) |
| Store: the same | 38 (42) | 45 (34) |
| Store: 50 ms added to each sync | 40 (34) | **96** (46) |

In each run roomd degraded one further machine, from which the hypervisor withheld one to two of four cores.

| Edits/s on 102 machines | 20,000 | 40,000 | 100,000 | 200,000 | 400,000 |
|---|---|---|---|---|---|
| p50, p99 (floor) | 10, 24 (18) | 13, 36 (23) | 26, 55 (37) | 49, 95 (65) | 86, 303 (140) |
| Cores of gateways, hosts and stores together | 33 | 40 | 49 | 54 | 64 |
| **Edits/s on 27 machines** | 5,400 | 10,800 | 27,000 | 54,000 | 108,000 |
| p50, p99 (floor) | 9, 20 (18) | 12, 28 (23) | 23, 51 (37) | 41, 291 (214) | 500, 3,375 (1,802) |

## The full overload, before 65349f0

`bench/run.sh overload` on four server cores. These are two runs, each on half of the machine. Goodput is twice what one of the two generators reports.

| Measurement | Result |
|---|---|
| Goodput | 100,000-110,000 edits/s |
| Latency of the steady rooms, which lose no delivery | p50 0.52-0.57 s, [**p99 2.5-3.2 s**](flow-control.md#backlogs) |
| Sockets closed with 1013 | 4,882-5,024 |
| [Limits on pauses](../docs/guarantees.md#time-limits) | Held |

When other tenants took a quarter of the machine, goodput fell to about 30,000 edits/s, and 5-8% of the steady rooms' deliveries were missing at the end.

## The slice before 0.4.0

The **slice** is a sixth of the full fleet with all of its 180 gateways: 42 machines, 54 hosts, 366,000 sockets, 4,400 edits/s and two busy rooms.
These figures are from three runs of `deploy/fleet/timetable-slice-short.yaml`, on different machines and on three builds before 0.4.0.
It caps a store machine at 20 Mbit/s, caps a host machine at 30 Mbit/s during a deploy, and cuts off a zone for 10 s.
**Each run missed a goal of the zone cut,** but none violated a promise.

![The p99 of edits in each phase, beside the network floor](fleet-deploy.svg)

From the cut on, the plot covers the clients and gateways in the other zones. The [network floor](../deploy/README.md#fleet) is the latency of an edit that costs no CPU time.

| Measurement | Result | Goal |
|---|---|---|
| Sockets closed by the deploy, at 2,400 to 2,800 moves/s, and by the caps | 0 | 0 |
| p99 in the deploy's first 5 s | **1.17-1.62** times the floor; near a move **1.41-1.83** | 1.25; 1.5 |
| The busy rooms' p99 in those seconds | **143-211 ms** | 200 ms |
| Slowest edit of a small room under a cap | 0.99-1.20 s | 1.5 s |
| Sockets closed in the other zones during the cut | **0-36** | 0 |
| Time from the heal until 99.9% of all clients are served | **18.8-20.9 s** | 20 s |
| p99 of open sockets in the first 10 s of that | **5.5-6.2** times its value before the cut | 2 |

After a heal, the other zones' machines use about three of their four cores, and the slowest one decides. [The journal](zone-heal.md#the-last-six-runs) has each run and its cause.
