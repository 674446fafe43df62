# Planned moves

**Problem.** An edit that meets a move should take at most three times the usual latency, whatever
the room's size. Ownership changes by a commit, so the floor for such an edit is two commits: the
transfer and its own.

## Decisions

- **The source redirects its gateways.** The starting design had the target announce the epoch. But
  gateways dial hosts, so a new host has no link to announce on. The source has the links, and learns
  first that the transfer committed. The pause is one commit and two hops.
- **The final state is sent after the transfer commits,** in one message. Sending it beside the
  transfer needs a second message to confirm it, and a tag that stops the target from using the cache
  of a transfer that failed. It gains nothing: the one hop to the target overlaps the gateways' two.
  That variant was reasoned about, not built.
- **Every cache is copied before the stop,** small ones too. One code path costs a small room one
  more round trip, during which it serves.
- **A target that has no final state asks the store.** So a host never refuses a room without reading
  its header, even when it is full or draining: if the header names it, all others redirect to it.

## Warm handoff against reloading (`--cold-handoff`)

Only these comparisons used that flag, and 0.5.0 is the last release that has it.

Real processes on one machine at a load average of 35 to 80 on 32 cores, so the figures are noisy.
One whiteboard with 2 sockets at 500 edits/s moved 4 times per run; the two modes ran alternately.
Each figure is a run's longest pause as `roomd bench` saw it. The median edit took 2.0 to 2.6 ms.

| State | Warm (ms) | Cold (ms) |
|---|---|---|
| 1 KiB | 3.6, 3.3, 3.8 | 6.5, 6.3, 12.2 |
| 64 MiB | 15.0, 6.9, 7.8 | 12.6, 9.0, 7.7 |

In the simulator (store latency 1 ms, hops of 50 to 300 us, no cost per byte), the worst edit without
a move took 2.0 ms. Across a warm move it took 3.2, 3.6 and 3.4 ms with 0, 1 and 12.5 MiB of state.

**Wrong guess.** Reloading was expected to be much slower for a large room. It is not, for edits:
the whiteboard loads only the pages that an edit needs, and at 64 MiB these runs show no gain from the
copy. They have no join after the move, which is what has to load a cold room's whole state. Warm
stays the default for the small rooms' gain, and because a drain then reads nothing from the store.

**Open.** The warm pause at 64 MiB is at least twice that at 1 KiB, although the same messages are
exchanged during it. Garbage collection on a target that has just imported 64 MiB is the suspect. It
has not been profiled.

## Exact measurement

Hosts now record each stop and attach. The estimate from epochs had counted 10,000 edits per run where
200 met a move, and gave a p99 of 8 to 10 ms where the exact one is 11 to 16 ms. It also overstated the
pause at 64 MiB, whose median is 1.5 to 3.9 ms.

In `bench/run.sh deploy` the median pause is 2.4 ms. The floor, one commit and two hops, is about one
ordinary edit, which took 2.2 ms. v0.1.0 has no exact figure; its estimate (8.8 to 9.7 ms) is no worse.
At 4,800 moves/s and twice the edit rate, one run had an exact p99 of 38 ms.

Takeovers were slowed by delivered output that the store still held and returned with each acquisition.
Trimming it promptly took 5,000 rooms from 0.95 s to 0.57 s. Before that change, one surviving host at
8,000 edits/s needed up to 2.2 s for 13,000 rooms and closed 564 sockets.

## Deploys at default settings

`deploy` had lowered `--move-rate`, and only 200 edits met a move. It now uses the defaults and twice the edit rate, and
the [pacer](drain-pacing.md) spreads small drains. These alternating runs on an idle 32-core machine deployed for 15 s
instead of the file's 60 s. No socket closed.

| Build | Moves/s | Edits that met a move | Their p99 (ms) | Usual p99 (ms) | Ratio | Median pause (ms) |
|---|---|---|---|---|---|---|
| 441f453 | 4,400-4,600 | 1,076, 1,246, 1,223 | 20.5, 20.7, 34.8 | 6.2, 6.9, 10.4 | 3.3, 3.0, 3.4 | 5.3-5.8 |
| 38802b6 | 2,230-2,260 | 358, 328, 304 | 12.8, 10.0, 19.5 | 8.3, 6.5, 8.7 | 1.5, 1.5, 2.2 | 2.3-2.7 |

Most of the gain is the lower rate. At equal rates on a busy machine, one pair of runs had 26 and 21 ms.

**Failed.** A new host collects garbage five to seven times in its first 250 ms of serving. A ballast of 128 MiB gave a
p99 of 21 ms, and so did the ballast with 96 MiB of prefaulted huge pages, against 18 ms with neither (one run each).

## The pause by step and by size

A room of 1 KiB moved 200 times at 500 edits/s, on 10 CPUs. These are means of `roomd_host_move_step_seconds`.

| Admission | Copy | Transfer (paused) | First attach (paused) | An ordinary commit |
|---|---|---|---|---|
| 0.26 ms | 0.30 ms | 1.16 ms | 0.14 ms | 1.23 ms |

Admission is two hops, so the floor of one commit and two hops is 1.49 ms on average. The median pause was 1.42 ms.

One run of `bench/pauses.sh` on the same CPUs gave these medians, in ms. A client joins about once per second.

| State | Children | Sockets | Pause: warm, cold | Edit that met a move: warm, cold | Join: warm, cold |
|---|---|---|---|---|---|
| 1 KiB | 1 | 2 | 1.4, 1.5 | 2.1, 2.9 | 2.8, 2.5 |
| 1 MiB | 1 | 2 | 2.0, 1.6 | 3.4, 3.3 | 10.8, 12.0 |
| 64 MiB | 1 | 2 | 1.5, 1.6 | 44, 67 | 401, 434 |
| 1 MiB | 1,000 | 2 | 1.8, 1.3 | 2.8, 2.9 | 9.0, 14.0 |
| 1 KiB | 1 | 500 | 1.7, 1.5 | 7.3, 7.7 | 4.9, 4.2 |
| 1 KiB | 1 | 5,000 | 2.1, 2.0 | 29, 30 | 5.7, 5.5 |

The pause depends on none of the three. Edits create the children, so fewer than 1,000 existed. At 64 MiB the edits
probably wait for joins, which take 40% of the time.

## One surviving host

In `last-survivor`, a host with 13,000 rooms stops at 4,000 edits/s, and an empty one takes them all. On the idle machine:

| Build | p99 of edits in those 2 s (s) | Slowest (s) | Closed sockets |
|---|---|---|---|
| 441f453 | 1.36, 1.21, 1.25 | 1.58, 1.38, 1.51 | 7, 3, 2 |
| 2d51c2f | 1.18, 1.31, 1.31 | 1.37, 1.58, 1.53 | 4, 11, 3 |
| 38bc16b | 1.21, 1.25, 1.21 | 1.42, 1.50, 1.41 | 0, 0, 0 |

**Bug.** Sockets reached the 2 s handoff deadline although no edit took that long. Only the first commit after an attach
was urgent. A busy host split the replay, and cursors in the remainder waited 500 ms for a lazy commit
(`TestReplayThatSpansCommitsIsNotLazy`).

The goal of 1 s is **missed**: eviction takes 0.43 s, and the survivor's one loop needs about 0.9 s more. On 10 busy
CPUs it took longer and closed 27 sockets. A stream's deadline runs from its oldest uncommitted event, which for a cursor
can be 500 ms before the failure. Attaching idle rooms later was not built: under a worse overload it would put four
fifths of the rooms at risk of the deadline.

## All goals, old against new

`bench/moves.sh` alternated 441f453 and 870e74e. The second table has the latter's figures. The hypervisor withheld 9, 1,097
and 220 CPU seconds from the old build's runs, and 1,223, 1,003 and 5 from the new one's, of about 3,500 used.

| 441f453 | Three runs |
|---|---|
| Edits that met a move, at 4,000-4,300 moves/s | p99 22.5, 24.1, 27.1 ms; 3.2, 3.8, 2.8 times the usual |
| Unmoved rooms during a drain | 2.46, 1.73, 1.21 times, in drains of 2.41, 2.29, 2.23 s |
| A host stopped with the active controller | p99 0.84, 1.29, 0.78 s; one socket closed in the second run of `failures` |
| Longest pause of the hot room | 9, 65, 17 ms |
| Moves/s | 17,200, 22,200; 10,300, 14,500; 23,500, 26,000 |

| Goal at that time | 870e74e | Met | Name |
|---|---|---|---|
| Edits that meet a move, at 2,000 moves/s: p99 within 25 ms and 3 times the usual | 12.9, **31.5**, 9.9 ms, against 11.3, 24.8, 5.1 ms; 1,100 to 3,200 such edits per run, at 2,120 to 2,230 moves/s | Ratio: yes. 25 ms: in two runs | `deploy` |
| Unmoved rooms during a drain: p99 within 1.2 times the usual | 19.7, 30.5, 19.2 ms, which is 1.13, **1.24, 1.46** times | **no** | `drain` |
| Drain 13,000 `studio` rooms in 3 s, within the two goals above | 2.57, 2.63, 2.55 s. The slowest edit that met a move took 23, 16, 14 ms | all but the second goal | `drain` |
| A host with 13,000 rooms fails: p99 within 1 s, maximum within 1.5 s | p99 if killed: 0.46, 0.61, 0.42 s. Stopped: 0.94, 0.84, 0.74 s. Stopped with the active controller: **1.11**, 0.99, 0.86 s. Maximum 1.29 s | in eight of nine | `failures` |
| The same with one surviving host (three undisturbed runs of an earlier build) | p99 **1.21, 1.25, 1.21 s**; maximum 1.42, 1.50, 1.41 s | **no** | `last-survivor` |
| The same for a store that leads shards | Slowest edit if killed: 0.09, 0.06, 0.06 s. Stopped: 0.45, 0.43, 0.40 s | yes | `failures` |
| Move 5,000 sockets on 40 gateways with a pause within 50 ms | Longest pause: 13, 15, 10 ms | yes | `hot-room-move` |
| While that room is flooded, other rooms' p99 stays within 2 times | 24, 9.0, 8.7 ms, against 23, 18, 9.7 ms in the row above. A gateway averages 45 to 51 MiB | yes | `flood` |
| 20,000 moves/s of small rooms | Two drains per run: 16,000, 14,800; 19,700, 18,400; 21,700, 17,000. Four more runs: 10,000 to 21,800 | **no** | `move-rate` |

The least disturbed runs suggest that the new build moves small rooms more slowly, at 17,000-21,700 per second. One pair on
another machine did not confirm that: 12,700 and 16,500 for the old build, 19,200 and 14,300 for the new. Draining shard by shard was
the suspect, but shuffled runs of 32 rooms gave 15,500-21,900 against 10,000-21,800 in four alternating pairs, and were not kept.
Over a whole run, system calls are 49% of the hosts' profile and turns 8%. The limit has not been found.

One run each at e0e834f, on an otherwise idle machine, had no violation:

| Workload | Result |
|---|---|
| `drain-third` | 8,083 rooms at 6,700 per second; no socket closed |
| `hot-room-crash` | Slowest delivery 144 ms; no socket closed |
| `hot-room-outage` | All 7,500 sockets closed; the slowest measured join took 9.3 s |
| `shedding` | The busiest host used 1.01 times the mean CPU time over 6 s near the end |

An earlier deploy of 12 hosts to a new binary moved each room 1.07 times without a spare host, and 1.00 times with one.

## Parallel turns against the released build

aa1c06c is 36ae850 with the costly room type. Both builds got the new generator's load on a 32-core virtual machine, alternately
where both have three runs. Each of the three new commits ran on its own machine. `deploy` deployed for 20 s instead of 60 s,
`small-rooms` and `bench/handlers.sh` measured for 6 s (5 s at 2c73b51), and the kill came at 5 s of 10 s. Latencies are in ms.

| Measure | aa1c06c | New | Commit |
|---|---|---|---|
| `small-rooms`, 4 cores, 30,000 edits/s: p99; µs per edit | 59, 42, 43; 111, 106, 105 | 51, 46, 56; 111, 108, 113 | bcb301d |
| The same at 35,000 | 40, 48, 48; 89, 94, 94 | 71, 47, 67; 101, 96, 104 | bcb301d |
| `costly-neighbors`: small rooms' p99 alone; beside costly rooms | 3.6; 877 | 3.7, 3.3, 3.8; 9.5, 9.3, 9.9 | bcb301d |
| `all-cores`, 33,000 x 200 µs: p99 | 77 closes and a violation | 4,588, 5,046, 5,308, with undelivered edits in each run | bcb301d |
| 6,600 x 1 ms | | 1,950, 1,294, 1,638 | bcb301d |
| 5,400 x 1 ms; 6,000 x 1 ms | | 12, 13, 13; 28, 31, 26 | ce40834 |
| 6,600 x 1 ms; 30,000 x 200 µs, once costly jobs had all 8 cores | | 29, 20; 25, 23 | 2c73b51 |
| `deploy`: p99 of edits that met a move; usual p99 | 51.2, 14.7, 8.3; 1,343, 22.5, 6.9 | 36.9, 15.2, 7.3; 6.1, 6.7, 7.0 | ce40834 |
| CPU seconds withheld, of those used, in the rounds with `deploy` | 434 of 1,355, 28 of 459, 6 of 455 | 76, 28, 1 of about 2,200 | ce40834 |
| `costly-handlers`: the same; closes | No result within 120 s | 22.0; 10.9; 15 | ce40834 |
| | | 23.0, 22.5; 11.3, 12.4; 0, 0 | 2c73b51 |
| `costly-handlers` with a kill: p99; maximum; closes | | 199; 364; 1 | 2c73b51 |
| `drain`: seconds; unmoved rooms' p99; usual p99 | 2.58; 21.3; 12.9 | 2.54, 2.52; 19.5, 20.7; 11.9, 12.7 | 2c73b51 |
| `last-survivor`, host: p99; maximum | 1,311; 1,583 | 926; 981 | 2c73b51 |
| `last-survivor`, store: p99; maximum | 369; 442 | 356; 416 | 2c73b51 |

**Failed measurements.** At ce40834, two runs of `costly-handlers` and three with a kill have no result. Their timeouts, of 110 s
and 70 s, expired after the load; complete runs take 106 to 110 s, and 83 s.

**Open.** The undelivered edits of the
overloaded `all-cores` came with no close and no violation, and that rate was not repeated at 2c73b51.

### With ordered wakes

d12a08a alternated with aa1c06c, with [128 final reads in flight](mass-wakes.md) and only plain WebSocket clients. `deploy` had 7 s without moves and 9 s with them.
`last-survivor` ran on 16 cores. For d12a08a, `costly-handlers` ran at the same time on the other 16, with a kill after its deploy. That saved time,
but the two shared a disk, and the usual p99 of the latter was 20 to 46 ms instead of 11 to 15. d12a08a closed no socket and violated no promise.

| Measure | aa1c06c | d12a08a |
|---|---|---|
| `deploy`: p99 of edits that met a move; usual p99 | 7.5, 9.2, 7.2; 5.2, 5.1, 4.8 | 8.2, 9.7, 8.7; 4.8, 5.5, 5.1 |
| `last-survivor`, host: p99 | No figures: a final read violated P5 in each run | 975, 975, 885 |
| `costly-handlers`: p99 of edits that met a move; of all during the deploy | Not repeated | 30.5, 31.7, 30.7; 26.1, 28.2, 28.4 |

A [traced run](ready-instances.md#what-raises-p99-during-a-deploy) had a ratio of 1.13, but only because its usual p99 was 7.5 ms.

## Full workloads

The figures in docs/performance.md are from 0bf3a45 (`costly-handlers`, `bench/handlers.sh`), adc1f76 (`deploy`, alternating with aa1c06c) and fc677c3 (the rest).
The previous release's other figures are the runs of aa1c06c and 870e74e above, and an earlier measurement of 36ae850 with costly handlers.

The ratio of `deploy` mostly follows its divisor: the 10 s without moves had a p99 of 5.4, 4.8 and 7.2 ms, against 6.7, 6.1 and 6.3 for aa1c06c.
The median of all edits during the deploy is worse than that release's, 3.2 to 3.4 ms against 2.8 to 3.0, and hosts use 2.6 cores against 2.3.

**Open.** The socket that closed in `drain` had the reason "the room stopped committing in time". The run did not record when; no unmoved or moving room's
edit took over 143 ms before the drain ended. On ten CPUs of a busy machine, one of two runs of `failures` closed 49 sockets, with pauses of up to 1.7 s.
