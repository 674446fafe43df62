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

## The performance page before d526486b

These figures are from 0.3.0, unless a section names another release. "This release" means builds between 5ba02f37 and d526486b.
Bold results missed their goal, and a range covers three runs on 32 EPYC cores, unless a section says otherwise.

### Beside other systems

`bench/peers/run.sh` installs the peers and runs each system in turn on the same four cores, with the same generator and checker.
It finds the highest rate to within 10%, in steps of 15 s for small rooms and 6 s for the large one. roomd's row is from 0.2.0; [Throughput](#throughput) has its later rate.

| System | Synced copies | p50 at 200 edits/s (ms) | `small-rooms` edits/s, p99 <= 50 ms | 5,000-socket room, edits/s, p99 <= 100 ms | RSS per idle socket, all processes (KiB) |
|---|---|---|---|---|---|
| roomd, ten processes | 3 | 1.4-1.6 | 31,700-41,600 | 270-1,830 | 3.6 |
| centrifuge 0.40.1, Redis 8.8 | 1 | 0.9-1.5 | 18,000-21,600 | 5-7 | 13-14 |
| Centrifugo 6.9.1, Redis 8.8 | 1 | 1.0-1.2 | 11,900-15,600 | 3-5 | 38-43 |
| NATS JetStream 2.15.3 | 3 | 1.8-2.4 | 7,600-10,000 | 3-6 | 52-54 |
| workerd 1.20270101.1 | 1 | 1.0-2.5 | 3,100-3,700 | under 2 | 101-102 |

- The systems do different work, but all sync before they acknowledge. Centrifugo and centrifuge keep each room's last 1,000 messages, and NATS keeps one log.
  Those three run no room code. workerd runs room code on SQLite, in one process without failover.
- A peer closes a process's sockets whenever that process restarts. roomd does so only for a gateway.
- The last two columns are from a shared machine, where one broadcast to the large room took the peers about 100 ms. That column therefore understates them:
  their best rates in any run are 145 edits/s (centrifuge), 32 (Centrifugo) and 23 (NATS).
- roomd reaches its rate by batching, which costs latency. At the highest rate its p50 is 23-27 ms, and Centrifugo's is 2-3 ms.
- Eight network hops and one sync take 0.6-0.7 ms (`bench/floor`). roomd's p50 at 200 edits/s is **2.2 times** that, and the goal is 1.5.

#### Yjs

`STEP_MS=2000 bench/yjs/run.sh throughput` gives each server four cores of an idle machine. Unmodified providers edit 1,008 documents of three
clients each, and a tenth of the documents get 46% of the keystrokes. The load is an open loop, and a keystroke's latency ends when both other clients have applied it.
The search has a precision of 10%, and tries each rate twice. The generators were at most 35% busy.

| Server | Synced copies | Updates/s, p99 <= 50 ms | p50 at that rate (ms) | roomd's ratio in the same round |
|---|---|---|---|---|
| roomd, ten processes | 3 | 29,300-53,800 | 28-32 | |
| @y/websocket-server 0.1.1, four processes | 1 | 26,900-41,500 | 8-12 | **1.1-1.4**; the goal is 3 |
| Hocuspocus 4.11, four processes | 1 | 19,000-29,300 | 9-16 | 1.5-2.0 |
| @y/websocket-server 0.1.1, one process | 1 | 8,700-12,300 | 7-19 | 3.1-6.2 |
| Hocuspocus 4.11, one process | 1 | 6,200-8,000 | 10-13 | 4.4-8.0 |

The benchmark gives both peers two things that they lack: a log that is synced before each broadcast and never compacted, and a fixed assignment of documents to processes.

`bench/yjs/run.sh sizes` times one paste, including the clients' own work:

| Text | Until acknowledged (ms) | A new client syncs (ms) | `GET` (ms) |
|---|---|---|---|
| 1 KiB | 3-4 | 4-5 | 3 |
| 1 MiB | 64-72 | 18 | 33-38 |
| 64 MiB | 1,400-1,530 | 710-740 | 410-460 |

### Moves and failures

`bench/moves.sh NAME` runs each case on all 32 cores. The [journal](planned-moves.md#full-workloads) names the builds.
The "usual" p99 is that of the same run before any room moves. No socket closed, except **one** in a run of `drain`. `deploy` is from this release, and `failures` from 0.5.0.

| Name | Measurement | Result | Goal |
|---|---|---|---|
| `deploy` | p99 of edits that meet a move | 17.7-20.0 ms in five runs of 9 s on 12 server cores, and **26.9** in a sixth. Half of it is the [loops' period](prompt-input.md) | 20 ms |
| `costly-handlers` | The same with costly handlers, at 2,600-3,500 moves/s | 20.5-24.1 ms, 1.53-2.00 times the usual in earlier builds; **31 ms** in a [shorter run](ready-instances.md#the-chosen-design) of this one | 25 ms, 2 times |
| `awake-deploy` | The same with every room awake, on eight server cores; three [runs](saturation.md#a-second-threshold) beside two other clusters. The goal would need [98% of those cores](saturation.md#the-roofline). | 22, 23 and **26 ms**, at **790-890 moves/s** | 25 ms, 2,000 moves/s |
| | On 14 server cores; one run | 22 ms, at 2,580 moves/s | |
| `drain` | Time to move 13,000 `studio` rooms to the only other host | 2.54-2.58 s | 3 s |
| | p99 of edits that meet those moves | **17-102 ms** | As for `deploy` |
| | p99 of the rooms that do not move | 16-21 ms, [**1.36-1.45 times**](drain-pacing.md#stages-and-profile) the usual | 1.2 times |
| `move-rate` | Moves of small rooms per second | **17,000-18,400** to two hosts, **11,100-11,800** to one | 20,000 |
| `hot-room-move` | Longest pause in ten moves of a room with 5,000 sockets on 40 gateways; two runs | 13-33 ms | 50 ms |

The goal for a failure is a p99 within 1 s, and no edit slower than 1.5 s. The host that fails has 13,000 rooms.

| Name | Failure | p99 (s) | Slowest edit (s) |
|---|---|---|---|
| `failures` | A host is killed | 0.43-0.58 | At most 0.69 |
| | A host is stopped | 0.75-0.84 | At most 0.93 |
| | A host and the active controller are stopped | 0.81-0.96 | At most 1.11 |
| | A store is killed | 0.02-0.03 | At most 0.06 |
| | A store is stopped | 0.27-0.35 | At most 0.44 |
| `last-survivor` | One of only two hosts is stopped | **0.87-1.04** | 1.15 |

### Throughput

Ten server processes share four cores of an otherwise idle machine. `bench/peers/run.sh -systems roomd,centrifuge -measurements small -duration 4s` finds that this release serves
31,700-38,000 edits/s of `small-rooms` within a p99 of 50 ms. The best peer, centrifuge, ran alternately with it and served 18,000-21,600. That is **1.5-1.8 times** its rate, and the goal is 2.5.
The ratio depends on the machine: an earlier build of this release had 1.0-1.3 on another. With `-steal 0.4`, which withholds 40% of the CPU time, neither meets 50 ms from 3,000 edits/s up. At 15,000 edits/s, roomd's p99 is then 137-225 ms, and centrifuge's 1.5-3.9 s.

At fixed rates, with `roomd bench --workload NAME --rate RATE --warmup 2s --duration 5s --server-cpus 0-3 --generator-cpus 4-15`:

| Workload | Edits/s | p99 (ms) | Goal |
|---|---|---|---|
| `small-rooms`, in 0.5.0 | 35,000 | 41-118 | |
| `small-rooms`, in 0.3.0 like the rows below | 41,000 | 50-60 | |
| `hot-room --only-class` | 200 | 32-37 | 50 ms |
| | 1,500 | 47-51 | 100 ms at ten times the best peer's rate |
| `studio` | **17,000** | 47-54 | 22,000 edits/s within 50 ms |

#### CPU time per edit

These are the medians of the same runs of 0.3.0. An edit costs more at lower rates, because batches are smaller.

| Workload | Edits/s | Gateways (µs) | Hosts (µs) | Three stores (µs) |
|---|---|---|---|---|
| `small-rooms` | 41,000 | 40 | 20 | 19 |
| `studio` | 17,000 | 85 | 42 | 57 |

In `small-rooms`, the kernel spends a quarter of all CPU time on the gateways' socket writes. Without [io_uring](../docs/operations.md#size), gateways need about 13% more.

At ordinary load, most of the cost is in wake-ups and system calls, which the [loops' period](../docs/flow-control.md#batching) reduces. The goal is half the cost of 0.5.0, which ran alternately with this release on 32 cores.
`bench/cpu-cost.sh` runs `studio` on four server cores.

| Workload | All servers (µs per edit) | 0.5.0 | p50 (ms) | 0.5.0 |
|---|---|---|---|---|
| `studio` at 2,000 edits/s, for 25 s after a warmup of 10 s, with both builds at once on different cores | **870, 710, 730** | 1,300, 1,410, 1,380 | 9.0, 8.3, 8.5 | 7.4, 2.8, 2.4 |
| `mesh` for 40 s with its deploy. Its p99 was 54, 57 and 34 ms, against 1,390, 389 and 344. | **3,260, 3,310, 3,330** | 3,490, 3,850, 3,790 | 13, 13, 13 | 137, 33, 30 |

The hypervisor withheld about three cores during the first run of `studio`, and 0.5.0's first of `mesh`. `mesh` and its generator keep two thirds of the machine busy, and 0.5.0 then batches in its queues.

#### Limits of one process

A host and a store each have one event loop. One process per role and machine is enough for about 60,000 edits/s per host, and 200,000 per store.
For more, run several hosts on the machine. Each row is one run of `bench/run.sh saturation --rate RATE` on 32 cores.

| Processes | Edits/s | Utilization of the loop | p99 (ms) |
|---|---|---|---|
| One host, which uses 1.7 cores with cheap handlers | 60,000 | 87% | 49 |
| | 90,000 | 91% | 91 |
| Three stores, each with every shard, and four hosts | 200,000 | 53% | 58 |

Those stores and hosts saturate at about 260,000 edits/s.

#### Costly handlers

`bench/handlers.sh` gives one host 8 cores. The figures are from 0.5.0. For the first row, `all-cores.yaml` was changed to 1 ms and 6,500 edits/s.

| Load | p99 | Goal |
|---|---|---|
| Handlers of 1 ms use 6.5 cores, with the whole host at 7.1 | 15-19 ms | 50 ms at 6.5 cores |
| Handlers of 200 µs, with the whole host at 7.8 cores | [**3,375-4,260 ms**](turn-scheduler.md#handlers-of-200-µs); one run ended with undelivered edits | The same |
| Other rooms, beside 1.5 cores of 5 ms handlers | **4.4-20.2 ms**, against 2.5-5.7 ms alone | 1.5 times |

The next table shows how waking large rooms delays other rooms. All servers shared 8 cores of a busy machine, with real-time priority and stores on tmpfs.

| Simultaneous joins of hibernated 64 MiB rooms | None | 1 | 24, on one host | 24, on three hosts |
|---|---|---|---|---|
| p99 of other rooms (ms) | 2.8-5.9 | 4.4-4.9 | 9-10 | 18-29 |

#### Internet clients

In a room of 300 distant sockets at 20 edits/s, roomd adds 12 ms to the network's delay at p99. That holds whether clients acknowledge TCP segments
at once (one run) or after 100 ms (two runs). A gateway starts with cautious pacing, so in its first five seconds a large broadcast can take 105 ms.

These figures are from 0.4.0. One gateway loop served the room for 6 s after a warmup, and a TUN device delayed the clients' packets by 30 to 40 ms.
`TestInternetClientsAreNotMistakenForCongestion` simulates these cases.

#### Memory per socket

This is the RSS growth of two gateways and three hosts, with `roomd bench --rooms 3000 --rate 0 --duration 25s`. The goal is 2 KiB.

| Idle sockets | KiB per socket |
|---|---|
| 15,000, in 0.5.0 | **2.7-2.8** |
| 33,000 (`--rooms 6600 --processes 2`), in 0.3.0 | 1.9-2.0 |

### Overload

`bench/run.sh overload-3x` offers 36,000 `studio` edits/s to three server cores for 15 s, which is three times their capacity. Beside them, 300 steady rooms have one edit per second each.
These are [four runs](overload-windows.md) of that and four of 24,000 edits/s, each beside three other clusters on 32 cores, with stores on tmpfs.

| Load | p99 of the steady rooms; the goal is 250 ms | Runs that violated P5 |
|---|---|---|
| Twice the capacity, with 6,000 edits/s before and after | **270-385 ms** | None |
| Three times | **240-1,016 ms** | None. One of four more runs, with smaller windows, exceeded the 10 s. |

An overload can close sockets with 1013, once their frames have waited for [10 s](../docs/guarantees.md#time-limits).

The goal for a recovery is 10 s. `bench/recovery.jq` prints the p99 of each second from a `--result` file.

| Workload | Event | Recovery |
|---|---|---|
| `overload-end` | That overload lasts 10 s | p99 is below 100 ms after **11-13 s**, because clients resend what they have queued |
| `reconnect-all` | All gateways are down for 1 s | 99.9% of 57,772 clients have their snapshot within 8.9 s. p99 is below 20 ms after 9 s, and back at 5-7 ms after **13 s** |

#### Rejoins and takeovers on few cores

These are three runs each, beside other clusters on 32 cores.

| Workload | Event | Result |
|---|---|---|
| `rejoin-storm` | 12,000 sockets keep leaving and joining, on two server cores | 1,100-1,200 joins/s. Other rooms have a p99 of 108-123 ms, and no socket closes. |
| `host-crash` | A host with about 37,000 rooms is killed. Servers and generators share four cores. | None of 78,000 sockets closes in [six runs](starved-takeover.md), and the takeover lasts 1.1-1.5 s. On a busy machine, one of two runs closed **1,362**. |

#### Restarting every gateway

`bench/run.sh gateway-upgrade --warmup 4s` restarts six gateways in turn under 35,697 sockets and 1,500 edits/s. These are three runs, with eight cores for the servers and three for the generator.
The goal is a p99 within 50 ms for the clients that [transfer](../docs/protocol.md#transfer). The figure includes the generator's own lateness, whose p99 was 5-6 ms.

| Clients | Closes | Latency |
|---|---|---|
| `roomd.v1`, half of all | None | p99 of the edits between them: 34-45 ms |
| Plain WebSockets | 29,300-29,500 | p99 of a rejoin: 82-123 ms |

With [handovers](../docs/operations.md#replace-gateway-processes) instead of restarts, each plain socket closed exactly once in a [smaller run](listener-handover.md#measurement).

A transfer costs the servers 0.7 to 1.0 ms of CPU time, and a close with its rejoin 1.1 to 1.4 ms ([method](socket-transfers.md#cost)).

#### A flooded room

In `bench/moves.sh flood`, each of a room's 5,000 sockets sends 200 edits/s, through 40 gateways on 32 cores. These are five runs.

| Measurement | Result | Goal |
|---|---|---|
| Memory per gateway | 46-47 MiB | Bounded |
| p99 of other rooms | **11-48 ms**; three runs met the goal | Twice the 8.3 ms without a flood |
| Closed sockets | **14** in one run, none in the others | |

#### A large audience

`bench/run.sh audience` has one room with 50,000 viewers and 200 cursors at 30 Hz, and the viewers leave within 5 s. The goal is a p99 of 250 ms for edits.
In this release it was 110 ms, on 5.5 server cores. In two more runs, during which the hypervisor withheld several cores, it was **510 and 880 ms**. No socket closed.

#### Faulty rooms

One client repeats a [fault](../docs/isolation.md) for 10 minutes, beside 30 sockets in other rooms. In each case one host exited once, and none of those sockets closed, which meets the goal.
The cases are `hang/handler`, `overflow/handler`, `exit/task` and `panic/new`, with one run and 109 to 1,598 faults each:

```sh
go test ./internal/lab/e2e -timeout 15m -run FaultyRoom/NAME -all-faults -default-limits -fault-retry-duration 10m
```

### Fleet

These runs used [`fleet`](../deploy/README.md#timetables) on four-core virtual machines in three zones, with link TLS, real sockets and
random gateways. A tunnel on each machine's own cores carries its traffic, with a round trip of 2 to 3 ms.
**The tunnel and the generators used three quarters of the CPU.** Processors differ by up to a factor of two, and the
hypervisor took a quarter to a half of the worst machines' CPU time. Those machines set the p99 of a large fleet.

`bench/workloads/fleet.yaml` is `studio` with a mean state of 10 KiB instead of 100 KiB, plus busy rooms of 5,000 sockets
at 200 edits/s each. Only 50 sockets of a busy room count in these latencies; the others check versions and epochs.

#### Deploy and faults

The full fleet has 252 machines, 306 hosts, 180 gateways, 2.08 million sockets, 27,000 edits/s and ten busy rooms. `deploy/fleet/timetable.yaml` deploys every host, injects five faults, and cuts off a zone for 10 s.
**It has never passed.** These figures are from one run of this release, before its last fixes, and before the whiteboard had a grace period for lost connections. The [network floor](../deploy/README.md#fleet) is the latency of an edit that costs no CPU time.

| Measurement | Result | Goal |
|---|---|---|
| Moves per second in the deploy | 2,279 | 2,000 |
| Sockets closed in the deploy | **4,886,** and 6,269 in the 23 s after it | 0 |
| p50 and p99 of its edits | 59 and **729 ms,** on a floor of 41 and 257 | p99 within 1.25 times the floor |
| p99 of the edits near a move | **4.1 s** | 1.5 times the floor |
| The busy rooms' p99 | **467 ms** | 200 ms |
| Sockets closed in the other zones during the cut | **10,044** | 0 |
| Time from the heal until 99.9% of all clients are served | **18.4 s,** and 20.2 s in the busy rooms | 15 s |
| Edits lost, repeated or reordered | None | None |
| Rooms in which a client waited beyond a [time limit](../docs/guarantees.md#time-limits) | **626** | 0 |
| Cores of gateways, hosts and stores | **106** | 61 |

Nearly all closes of the deploy were on one of the 90 gateway machines, from which the hypervisor at times withheld over half of the CPU time. [The journal](fleet-deploy.md) shows where the time goes.

#### Cost of an edit

The **reference fleet** has 27 four-core machines, with 18 stores, 24 hosts and 18 gateways. It runs the `board` class with 42,000 rooms
and 189,000 sockets at 2,330 edits/s. The cost of an edit includes the four cursor frames and 0.2 joins that come with it.
Each column is one run of 20 to 25 s on the same machines.

| | Defaults | `--presence-delay 50ms` | Room affinity | Mean state of 100 KiB |
|---|---|---|---|---|
| Commits per edit | 1.47 | 1.48 | 1.53 | 1.53 |
| Log per edit and replica (KB) | 2.3 | 2.3 | 2.3 | 2.4 |
| Packets between nodes per edit | **46**; the goal is 29 | 35 | **23**; the goal is 14.5 | 48 |
| Cores of gateways, hosts and stores together | 10.9 | 10.2 | 9.3 | 11.6 |
| Edit p50, p99 (ms) | 12, 29 | 11, 25 | 10, 24 | 11, 27 |
| [Network floor](../deploy/README.md#fleet), p99 (ms) | 23 | 21 | 20 | 21 |
| Cursor p50, p99 (ms) | 6, 33 | 20, 57 | 2, 10 | |

- Of the 46 packets, 28 are between gateways and hosts, 5 between hosts and stores, and 11 among stores.
  Reaching the goal takes [delays](fleet-packets.md#fewer-bare-acknowledgments) that triple a cursor's latency.
- The cursors' p99 comes from the slowest gateways, where cursors [wait while CPU is short](presence-delay.md#one-rule-for-both-waits).
- On a local cluster, 200 cursor frames caused no commit. A join of a 100 KiB room logged 741 bytes over all three replicas, and the goal is 4 KiB.

#### Partial partitions

The table has the slowest edit during a cut of 7 to 16 s. The goal is 2 s. No cut closed a socket or evicted a host.
The simulation is `BenchmarkPartialPartition`, with 300 hosts and 200 gateways.

| Cut | Reference fleet (s) | Simulated (s) |
|---|---|---|
| A host's machine from all gateways; one cut | 1.02 | 0.57 |
| A gateway's machine from all hosts, while rooms move; one cut | 1.00 | 0.66 |
| A store's machine from all hosts; one cut | 0.64 | 0.64 |
| Two zones from each other, while both reach the third; four real cuts and three simulated | 0.93-1.13 | 0.95-1.12 |

#### A busy room

One room of 5,000 sockets at 200 edits/s was added to the reference fleet. Each case is a window of 20 s in each of three runs.
The mean state was 10 KiB in two runs and 100 KiB in the third.

| Case | Busy room's p99 (ms); the goal is 150 | Other rooms' p99 (ms) | Ratio to their p99 without the busy room; the goal is 1.25 |
|---|---|---|---|
| Steady | 116-123 | 33-41 | **1.05-1.50** |
| It moves every 4 s | **120-154** | 30-50 | **1.15-1.51** |
| All hosts restart in 20 s | 121-141 | 37-53 | **0.75-1.65** |

The network floor rises by about the same ratio, [mostly from the busy room's bytes](write-pacing.md#what-the-other-rooms-pay-for), which pacing cannot reduce.
No socket closed under load, and no promise was violated. With 100 KiB, the generators' final read of all rooms **closed 2,437 sockets**.

#### Degraded machines

In two runs on the reference fleet, one machine after another had a fault for 25 s, with 45 s between faults. Each was marked
[degraded](../docs/operations.md#failed-and-degraded-nodes) within 2.9 s, and no socket closed during the load. The p99 is measured from 5 s after a
fault's start to its end. The goal is 1.25 times the same run's p99 without a fault.

| Fault | p99 (ms) | Network floor of the other machines (ms) |
|---|---|---|
| None | 39-42 | 32-38 |
| Host: 40 ms of delay | **49-65** | 37-47 |
| Store: 40 ms of delay | 43-47 | 30-32 |
| Host: 5% loss | **36-89** | 31-59 |
| Store: 5% loss | 39-43 | 31-39 |
| Host: stopped for 90 of every 100 ms | 40-50 | 32 |
| Store: the same | 38-45 | 34-42 |
| Store: 50 ms added to each sync | **40-96** | 34-46 |

In each miss, a second machine was intermittently slow by itself. roomd [reacts late or not at all](degraded-machines.md#intermittently-slow-machines) to a mean delay near 10 ms.

#### Capacity

This is one run of `small-rooms` on 102 machines, with about 80 rooms per machine and 6 s per rate. It violated no promise.

| Edits/s | 20,000 | 40,000 | 100,000 | 200,000 | 400,000 |
|---|---|---|---|---|---|
| p50, p99 (ms) | 10, 24 | 13, 36 | 26, 55 | 49, 95 | 86, 303 |
| Network floor, p99 (ms) | 18 | 23 | 37 | 65 | 140 |
| Cores of gateways, hosts and stores together | 33 | 40 | 49 | 54 | 64 |

Within a p99 of 100 ms, each of the 71 server machines carried 2,800 edits/s; in another run it was 1,400. The bottleneck is the tunnel on the gateways' machines,
which sends 38,000 packets per second at the highest rate. No roomd process uses more than 0.6 cores. **The goal of a million edits per second has not been run.**

### Density and endurance

Each row is one run, with the servers and the generator together on 8 cores. All but the last are from 0.2.0 or the commits just before it.

| Case | Result | Source |
|---|---|---|
| A host with 13,000 active rooms, 13,000 edits/s | 533 MiB, 0.6 cores; drains in 4.4 s | `bench/workloads/active-rooms.yaml` |
| A host with 130,000 hibernated rooms | 290 MiB, 0.01 cores; drains in 22 s, at that build's default `--move-rate` | `bench/workloads/hibernated-rooms.yaml` |
| 4 million stored rooms of 256 bytes | 808 MiB of RSS and 1.5 GiB of disk per store. With the files in the page cache, a store restarts in 0.5 s, and the cluster in 2.1 s | `bench/density` |
| Waking 2,000 of those per second | p50 12 ms, p99 68 ms. The p99 of live rooms rises from 6 to 42 ms | `bench/density` |
| A gateway with 450,000 simulated connections | 492 B of heap each; a sweep of 0.36 ms per 100 ms; 34-42 ms of CPU per garbage collection | `BenchmarkIdleSockets` |
| 30 minutes at 15,500 edits/s, using 67% of 4 cores on an overloaded machine | RSS stays at 0.95-1.1 GiB, and disk use at 0.4-0.7 GiB; p99 688 ms. No eviction, closed socket or violation | `bench/soak.sh` |

### Individual features

Except for the messages and the room commands, these figures are from 0.2.0 or the commits just before it.

`go test ./internal/lab/e2e/timing -bench . -benchtime 3x` runs three stores, one host, one gateway and the client on 10 CPUs of an otherwise idle machine.
Each figure is the mean of three iterations. Runs of one build have differed by up to a factor of two.

| Operation | Sizes | Results |
|---|---|---|
| One edit | 100 B, 100 KiB, 1,000 KiB | 1.4, 4.7, 29 ms |
| One edit of a child | depth 1, 8 | 1.2, 2.1 ms |
| Pipelined edits of one room | 5, 50 sockets | 77,000, 72,000 /s |
| Queued edits of the Go client | 10,000, 100,000 | 75,000, 86,000 /s |
| Cursor deliveries | 50, 500 sockets | 0.8, 6.2 million/s |
| HTTP requests to one room | 16, 160 connections | 6,000, 17,600 /s |
| Joins of new rooms | 500, 5,000 at once | 8,200, 14,000 /s |
| Joins of one 1 MiB room | 500, 5,000 at once | 1,170, 1,330 /s |
| Join of an awake room | 64 KiB, 6.4 MiB, 64 MiB | 4.3, 20, 130 ms |
| Join of a hibernated room | the same | 5.8, 62, 474 ms |
| First edit after hibernation | 64 KiB, 640 KiB, 64 MiB | 6.1, 5.7, 7.0 ms |
| Scan of a log, one request per 1,000 entries | 100,000, 1,000,000 entries | 0.30, 3.2 s |
| Alarms due at one instant | 1, 500, 5,000 rooms | 2.8, 22, 314 ms |
| Refused write to a full room | 64 MiB | 5.4 ms |

A join of a hibernated room reads the room in one turn, and that room's edits wait for it.

**Backup.** During a backup of 258 MB at the default rate, `roomd bench --rooms 400 --rate 2000 --duration 10s` has a p99 of 33-70 ms, against 36-55 ms without one.
Its p99.9 is 63-129 ms, against 52-67 ms. The machine's load average was 48 to 120, which would hide an effect of a few milliseconds.

**Continuous backup.** These figures are from `roomd bench --workload studio --rooms 1000 --rate 600`, with 8 nodes, the generator and the backup on 3 CPUs of a busy machine.
With moves and two store crashes, the lag stays below 3.2 s. In four alternating runs, the p99 of edits is 5.2-8.3 ms, against 2.9-7.0 ms without the backup.
A room of 60 MiB at 20 edits/s adds 2 KB/s. `import` takes 2.1 s for that room, and 0.1 s for one of 4 million small rooms in a generated, cached directory.

**Scrubber.** One core verifies 3.4 to 4.1 GB/s of tables in memory (`BenchmarkScrubPass`). At 16 MiB/s, a pass thus takes
about 0.5% of a core, plus the disk reads.

#### Messages between rooms

```sh
taskset -c 4-7 go run ./bench/messages -server-cpus 0-3 -rate 10000
```

This starts three stores, two hosts and a gateway, with a client in each of 200 unevenly busy rooms. It alternates three times between 10 s of edits and of messages, and checks each message's number.
An edit's latency runs from a client's frame to its room's broadcast. A message's runs from a client's frame to the broadcast of another room, so it includes two commits.

These figures are from 3 CPUs that the servers shared with the generator, on a machine whose other CPUs and disk were busy. Four dedicated cores have not been measured.

| Per second | Phase | p50 | p99 of each run | Server cores |
|---|---|---|---|---|
| 10,000 | Edits | 10 to 11 ms | 41, 19, 16 ms | 1.1 to 1.3 |
| 10,000 | Messages | 19 to 20 ms | 43, 45, 40 ms | 1.6 to 1.7 |
| 10,000 | Edits, while two rooms return 5,000 messages to each other without end | 10 ms | 40 ms | 1.4 |
| 1,000 | Edits | 8 to 10 ms | 12, 15, 68 ms | 0.5 to 0.8 |
| 1,000 | Messages | 16 ms | 24, 37, 35 ms | 0.8 to 1.0 |

In the first 10 s at 10,000 per second, which include the first contact of each pair of rooms, the p99 was 85 and 199 ms in two runs.
When 10,000 new rooms each sent a message to one room, all arrived within 1.7 and 1.8 s.
A single channel (`-rooms 1`) carried 5,000 messages per second with a p99 of 26 ms, and 9,600 with 207 ms.

#### Room commands

These are the wall times of three runs against a default `dev` cluster, which shared three cores of a busy machine with the command.
Each room had about 130 bytes.

| Command | 4,000 rooms | 4,000,000 rooms |
|---|---|---|
| `list`, 100 rooms | 47-57 ms | 33-52 ms |
| `list --limit 10000` | 0.10-0.14 s, for 4,000 rooms | 0.32-0.81 s |
| `largest`, with the files in the page cache | 36-45 ms | 0.9-1.6 s |
| `delete` | | 22-25 ms |
| `erase` in 0.5.0, which left IDs; removing one adds 2 s | | 1.1-4.5 s |

#### Client libraries

The time per message on one socket, from queueing all messages to the last acknowledgment, as the range of three runs.
The machine had a load average of 18 from other work.

| Queue | Go | Node 20, text | Bound by |
|---|---|---|---|
| 1 × 64 B | 3.9-5.3 ms | 6.1-9.5 ms | one commit |
| 1,000 × 64 B | 39-43 µs | 29-58 µs | |
| 100,000 × 64 B | 40 µs | 43-55 µs | the gateway's 20,000 messages/s per socket |
| 15 × 1 MiB | 13-15 ms | 19-21 ms | |

```sh
go test ./client -run '^$' -bench Queue -count 3
npm run build && node sdk/js/test/benchmark.js --cluster
```
