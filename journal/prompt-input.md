# Which input waits for the period, and the tail at saturation

This continues [loop-period.md](loop-period.md).

## Problem

- An edit waited for a poll at seven hops. A Raft round took 4.1 ms, which is two periods, because leader and follower poll at the same phase. Edits that met a move had used up their 20 ms.
- On an idle cluster, a client that joined rooms one after another, or 32 clients that waited for each reply, got a quarter to a half of 0.5.0's rate.
- The goals were half of 0.5.0's CPU time, and 2.5 times centrifuge's rate. **Both are still missed.** The first two problems are solved.

## Method

**Sets** ran on an otherwise idle 32-core virtual machine (AMD EPYC), in random order: two clusters at once for `deploy` (12 server CPUs each, shortened to 9 s), and three for `small-rooms` (four each, 32,000 edits/s, 4 s).
The clusters shared one disk and the caches. The virtual CPUs waited for under 0.3% of the time. In **pairs**, two clusters ran on the same four CPUs of a busy machine, once. The checker was on in both.

## Prompt input

The leader's period has already batched an entry, its acknowledgment and its results, so a further wait forms no batch. Those links are now also watched during a pause, as are those between hosts.
A loop that has had no other input does not pause, so a follower blocks once per period instead of twice. The latency that this saves can pay for a longer period.

| `deploy`, medians of three or six runs | Runs | µs per edit | p50 (ms) | p99 of the edits that met a move, each run |
|---|---|---|---|---|
| Before | 3 | 1,017 | 10.2 | 20, 21, 19 |
| 2 ms, hosts at phase 0.2, two prompt reads per period | 3 | 1,136 | 7.4 | 15, 22, 21 |
| 3 ms, the same | 3 | 1,041 | 9.5 | 21, 32, 23 |
| 4 ms | 3 | 962 | 11.5 | 25, 25, 39 |
| 4 ms, phase 0.12 | 3 | 960 | 13.2 | 30, 28, 28 |
| 5 ms, phase 0.2 | 3 | 866 | 13.3 | 30, 35, 32 |
| Before, on another machine like the rows below | 6 | 1,068 | 10.8 | 22, 31, 29, 26, 46, 33 |
| 3 ms, phase 0.2, six prompt reads | 6 | 1,080 | 9.1 | 18, 26, 17, 26, 46, 18 |
| 3 ms, phase 0.3 | 6 | 1,106 | 9.0 | 21, 21, 24, 25, 31, 25 |
| **3 ms, phase 0.4** | 6 | 1,059 | 8.8 | 19, 20, 18, 27, 20, 18 |
| 4 ms, phase 0.3 | 6 | 1,073 | 11.3 | 24, 35, 21, 33, 23, 25 |
| 4 ms, phase 0.4 | 6 | 1,042 | 11.5 | 24, 39, 21, 30, 31, 22 |

| Pairs, before and after | µs per edit | p50 (ms) |
|---|---|---|
| A smaller `studio` at 1,500 edits/s: 2 ms | 756, 783 | 9.5, 5.1 |
| 3 ms, phase 0.4, four prompt reads | 910, 874 | 10.0, 8.7 |
| 4 ms, phase 0.2 | 756, 666 | 9.6, 7.6 |
| 5 ms | 897, 740 | 9.9, 10.0 |
| A tenth of `mesh`: 4 ms | 2,156, 1,933 | 7.7, 7.0 |
| Nine stores, 72 shards and six hosts: 3 ms, phase 0.4 | 1,092, 1,079 | 20.0, 14.2 |

**Wrong guess: that the whole path would fit into one period of 4 ms.** It does at the load of those pairs, where it saves 10 to 12% at a lower median. In `deploy`, most edits missed a poll, and each miss costs a whole period.
The chosen phases plan for two periods instead, and leave each hop 1.2 ms. A period of 4 ms would break the limit of 20 ms for a gain of at most 5% in `deploy`.

Prompt reads are limited per period, because a follower of many leaders would otherwise sync once for each. No cluster with a random placement of replicas was measured.
The shorter periods of starved loops with many events are gone. With a minimum of 1 ms, `small-rooms` cost 103, 105 and 98 µs, against 94 to 101 in six runs without.

## Clients that wait

| Signal | Verdict |
|---|---|
| Whether the rate falls when the period begins | Reasoned only. All loops would have to try at the same time, and again every few seconds. Batching itself lowers the number of events |
| Whether a poll finds several sources | Reasoned only. One client's close and its next join are two sources, and 64 waiting clients fill every poll |
| **A source's rate and age** | Chosen. A waiting client has over 110 events/s even with a period, and a cursor 60. A serial join's room is silent half a second later |

A table of 1,024 sources samples both. A join storm fills it with sources that never return, so the number of active sources still comes from a bitmap, and a starved loop counts those.
Starvation no longer needs a period, so a few very busy rooms still get the turn delay.

| Operations/s, alternately on four cores of a busy machine | 0.5.0 | Before | After |
|---|---|---|---|
| One client joins a new room, and closes | 475, 241, 304 | 115, 113, 112 | 381, 376, 355 |
| One client joins a new room, edits it, and stays | 240, 212, 223 | 65, 66, 66 | 218, 248, 223 |
| 32 clients edit | 9,560, 12,300, 12,270 | 5,210, 5,320, 5,280 | 14,040, 10,160, 15,110 |
| 64 | 15,250, 25,460, 19,000 | 8,610, 8,030, 7,710 | 18,100, 20,530, 21,000 |
| 500 | 44,500, 43,490, 45,790 | 38,640, 40,550, 38,770 | 39,820, 40,270, 43,410 |

Clients whose network round trip is above about 6 ms stay below 70 events/s, and still count.

## The tail at saturation

A throwaway build logged the mean and maximum of each stage per 50 ms. At 27,000 edits/s on a busy machine, an event took 25 ms from its gateway to its watermark, of which the commit was 9.7 ms, the Raft round 5.3 and the sync 1.9.
Single iterations of gateways lasted up to 20 ms, and those of all roles grew together. Starvation, and with it the turn delay, moved between 0.1 and 0.9 within seconds. Each hypothesis then had six runs:

| Sets of `small-rooms`, medians | p99 (ms) | Range | µs per edit |
|---|---|---|---|
| Before | 64 | 45-72 | 103 |
| Starvation fixed at 0.8, as in all rows below | 71 | 58-93 | 104 |
| `GOGC=1500` | 69 | 50-270 | 105 |
| Kernel time slices of 0.3 ms for stores and 0.5 for hosts | 74 | 56-100 | 108 |
| The same, and 10 ms for gateways | 113 | 68-3,506 | 109 |
| Gateways at nice 10 | 64 | 45-115 | 102 |
| Gateways yield after every 64 writes | 55 | 46-103 | 99 |
| No period in stores | 59 | 46-76 | 102 |
| A period of 1 ms everywhere | 67 | 46-137 | 107 |
| A period of 4 ms in gateways | 56 | 47-72 | 101 |
| Turns every 2.5 ms instead of 10 | 63 | 47-89 | 107 |
| Turns every 20 ms | 65 | 47-4,096 | 102 |
| Inline turns for 5 ms, with a watchdog of 12 | 57 | 47-65 | 98 |
| The fewest Go processors, which also made the generator 4 to 10 ms late | 57 | 41-66 | 94 |

**The tail has no single cause.** Neither collections, the oscillating starvation, the period nor the kernel's time slices explain it. In all rows, p99 follows that run's CPU time per edit: it is mostly 36 to 47 ms below 95 µs, and above 70 ms from 108 µs.
Those are 3.0 and 3.5 of four cores. The likely reason is that an edit passes through about eight threads in turn, each of which queues for a CPU, so the idle core is the slack that such a chain needs.
The last two rows saved 0.3 and 0.8% in pairs, and were left out. Longer inline turns also let a slow handler block its host for longer.

At 50,000 edits/s, a turn delay of 25 ms leaves about 21,000 commits per second, by calculation from the rooms' rates. With five socket writes each, they alone take about 2.4 cores.
The goal of 2.5 times centrifuge therefore needs about 60 µs per edit, where the writes cost 25 to 30. No change of scheduling can give that.

## Result

The sets above used a prototype. These are three rounds of 9bab4ef0 on 32 idle EPYC cores. The hypervisor withheld about three cores during the first `studio` and 0.5.0's first `mesh`, which closed 15 sockets.

| | 0.5.0 | Without this change | With it |
|---|---|---|---|
| `studio`, all three at once: µs per edit | 1,295, 1,405, 1,382 | 899, 828, 774 | 869, 714, 730 |
| Its p50 (ms) | 7.4, 2.8, 2.4 | 10.1, 9.5, 9.3 | 9.0, 8.3, 8.5 |
| Its p99 | 28, 17, 18 | 23, 23, 25 | 25, 14, 28 |
| `mesh` for 40 s: µs per edit | 3,490, 3,854, 3,794 | | 3,261, 3,309, 3,332 |
| Its p99 | 1,393, 389, 344 | | 54, 57, 34 |
| Its p99 of the edits that met a move | 2,081, 549, 459 | | 83, 74, 43 |

`studio` costs 0.67, 0.51 and 0.53 of 0.5.0's CPU time, and `mesh` 0.93, 0.86 and 0.88. The earlier runs of `mesh` were on a Xeon, where it cost less and 0.5.0 had no such queues.
In a tenth of `mesh`, socket reads and writes are 43% of the gateways' time and 21% of the hosts', and waiting and Go's scheduler 14% and 27%. No function of roomd has 2%.

`small-rooms` reached 38,000, 31,700 and 31,700 edits/s, and centrifuge 21,600, 18,000 and 21,600, which is 1.5 to 1.8 times. **That rise from 1.0 to 1.3 is probably the machine's:**
the build without this change did not run there, and in sets a prototype with 4 ms had a p99 of 49 to 64 ms against 49 to 76, and saved 3%.

## Left out

| Hypothesis | Result |
|---|---|
| `TCP_INFO` takes 5 to 6% of gateways and hosts | The system call takes 0.4 to 0.6% in a tenth of `mesh`. In gateways, the rest of that function's time is the batch of sends that it flushes first |
| One reading of `/proc/stat` and the cgroup per process, instead of two per gateway loop | Those take 4% of a gateway on 32 CPUs. Sharing them saved gateways 0.8, 0.7 and 4% in pairs, and all servers 0, 0 and 2%. It delays the starvation signal |
| One log entry per store and flush | Not built. It needs [a new format](cheaper-commits.md#left-out) |

**A profile's sampling rate must not be a multiple of the polls' rate.** At 1,500 samples/s and a period of 4 ms, sends appeared as 72% of a gateway's time, and reading as 4%. At 2,377, with `mesh`, they were 37% and 22%.
