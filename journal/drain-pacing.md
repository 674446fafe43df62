# Drain pacing

**Problem.** A drain moves 13,000 rooms, each by one store command. It should take under 3 s and
should not delay the commits of other rooms, on any hardware.

The adaptive window and `--move-pacing` were later replaced; see [ready-instances.md](ready-instances.md).

## Options

`--move-pacing` selects each. The figures are from the simulator, for 13,000 hibernated rooms. Its
store has a fixed latency and unlimited capacity, so they show what each policy offers the store, not
the harm that this does. The slow store's latency rose from 1 ms to 10 ms as the drain began.

| Policy | Duration | Most concurrent moves | Slow store: duration | Most concurrent moves |
|---|---|---|---|---|
| `unthrottled` | 3 ms | 13,000 | 12 ms | 13,000 |
| `fixed`, 6,000/s | 2.16 s | 34 | 2.17 s | 88 |
| `adaptive` | 2.18 s | 16 | 19.7 s | 80 |

`adaptive` is the default because only it offers less to a store that is struggling. It limits
concurrent moves to a window, which shrinks while the commit latency of the source or the target is
more than 25% plus 1 ms above its own baseline. It is also capped at the fixed rate: finishing sooner
than needed only takes capacity from edits. The baseline rises slowly, so a store that stays slow is
eventually treated as normal; hence the 80.

On real processes (one run, on a machine at a load average of 50 to 80 on 32 cores), replacing a host
that had 13,000 rooms, 600 of them active at 2,000 edits/s in all, took 2.73 s. No socket closed and
the longest pause was 15 ms. The p99 of unmoved rooms was 9.7 ms before and 22.3 ms during the drain,
which misses the goal of 1.2 times; the run cannot separate the drain from the machine's other load.
The three policies have not been compared on real processes.

## Bug

`TestDrainAvoidsUnresponsiveTarget` took 7.9 s to drain 5,000 rooms when one of two targets was cut
off from the source. Unanswered offers filled the window, timed out after 2 s, and filled it again.
A target that has failed now gets one offer at a time until it admits one.

## Real processes

Noise held the window at its minimum: 11,000 rooms took 20.6 s on an idle machine, and drains in a fleet
took a minute. Latency is now elevated only after 8 high samples in a row, the window grows faster, and
a drain has a deadline of 8 s. Moves start in batches and random order, and copies share a budget per
iteration. These changes were not measured one by one.

13,000 small rooms at 1,000 edits/s, on 8 cores of a busy machine; the p99 before was 12 to 35 ms.

| Policy | Duration (s) | p99 (ms) | Sync 10 ms slower: duration (s) | p99 (ms) |
|---|---|---|---|---|
| `unthrottled` | 0.40-0.48 | 137, 182, 123 | 0.43-0.46 | 205, 150, 139 |
| `fixed` | 2.2-2.5 | 18, 116, 17 | 2.2-2.3 | 50, 41, 82 |
| `adaptive` | 2.3-2.4 | 39, 28, 23 | 8.1 | 57, 41, 41 |

The rate limit gives the gain. These runs do not separate `adaptive` from `fixed`: a delayed sync
does not lower the disk's capacity.

Unmoved rooms still missed their goal in `bench/run.sh drain`: 1.8 and 2.2 times, down from 6.1 before the
random order and the prompt trimming of outboxes. In a smaller drain the target's loop was about 45%
busy, with system calls a third of its profile and importing a tenth.

## What a drain costs other rooms

Profiles and loop counters come from `drain` at half size, on 10 CPUs of a busy machine with stores on tmpfs.

| The target's loop | Before | During | During, `--cold-handoff` | After |
|---|---|---|---|---|
| Busy | 43% | 82% | 72% | 71% |
| Time in iterations over 1 ms | 1% | 42% | 16% | 10% |
| Time in iterations over 4 ms | 0.3% | 6.2% | 0.8% | 0.3% |

So there are two causes. With two hosts, the target's own load doubles, which no pacing changes. The rest is the copy:
the target allocated 326 MB while it imported 77 MB, and read up to 256 KiB per iteration.

Latency on that machine varied more between runs than between changes, so each change has a count instead, from one run.

| Change | Effect by itself |
|---|---|
| A room idle for 1 s leaves a cache above 64 KiB behind | 240 of 1,774 awake rooms did, with 126 of 244 MB |
| 64 KiB per iteration at both ends, decoded in a reused buffer | The target allocated 253 MB while it imported 87 MB |
| Rooms leave shard by shard | Log entries of one store in 0.9 s, edits included: 1,006 for 5,500 moves, from 1,726 for 4,600. Its time in iterations over 1 ms: 3.2, 2.8%, from 7.0, 2.4% |
| A drain is spread over 2.5 s, at 1,500 to 6,000 moves/s | Lowering only the rate took the p99 of edits that met a move in `deploy` from 38 to 26 ms |

Together, with `bench/moves.sh drain` on an idle 32-core machine. The first two rows alternated. Later builds also have
unrelated changes to batching and to the store.

| Build | Duration (s) | p99 of unmoved rooms (ms) | Before the drain (ms) | Ratio |
|---|---|---|---|---|
| 441f453 | 2.35, 2.34, 2.25 | 32.8, 27.1, 28.7 | 16.6, 15.4, 15.6 | 1.97, 1.77, 1.84 |
| 38802b6 | 2.74, 2.55, 2.55 | 19.7, 23.3, 17.9 | 14.9, 20.7, 17.2 | 1.33, 1.12, 1.04 |
| 2d51c2f | 2.52, 2.63, 2.56 | 18.9, 16.3, 15.9 | 14.0, 12.8, 13.2 | 1.36, 1.27, 1.20 |

The goal of 1.2 is thus **not met reliably**. About 20 edits per run meet a move here; the slowest took 14 to 33 ms.

**Wrong guesses.** The target's heap was thought to grow by 1.3 GB, but most rooms are hibernated. Its collections took
17 to 26 ms, with about 1 ms of assists per 250 ms. Page faults were 0.12 cores in one run, and absent in others that
were as slow.

**Not tried.** Half of the remaining copy is rooms above 1 MB. Copying only the entries that were read by key, and not
those of scans, would omit most of that.

## The policies again

`drain-slow-disk --rate 2000`, with and without its slow disk; one run each on 10 CPUs. The p99 before was 4 to 12 ms.

| Policy | Duration (s) | p99 of unmoved rooms (ms) | Sync 10 ms slower: duration (s) | p99 (ms) |
|---|---|---|---|---|
| `unthrottled` | 0.41 | 67 | 0.52 | 91 |
| `fixed` | 2.20 | 7.4 | 2.25 | 38 |
| `adaptive` | 2.51 | 6.5 | 8.04 | 38 |

As before, a delayed sync does not separate `adaptive` from `fixed`. A disk with less capacity has not been tested.

## A traced drain

One run of `drain` at 0899861 moved 13,003 rooms in 2.64 s and closed no socket. The p99 of unmoved rooms rose from 29.4 to 35.8 ms.
That ratio of 1.22 says little, because the hosts mistook late timers for CPU pressure and delayed their turns: 15 to 23 ms passed before a commit
at p99, and 27 ms during the drain. Commits took 6.2 and 7.2 ms, and syncs 2.8 ms throughout. Iterations above 1.5 ms rose from 12 to 119 ms/s on the hosts,
3 of them during collections, from 26 to 139 on the eight gateways, and from 20 to 27 on the stores. The run was not repeated after the meter's correction.

## Stages and profile

One traced run of `drain` at f6b3ac2, with the method of [ready-instances.md](ready-instances.md#the-stages-of-the-slowest-edits). Values are in ms.

| All edits | p50 | p99 | Generator's lateness | Turn and loads | Commit | Hosts' time in iterations above 1 ms (ms/s) |
|---|---|---|---|---|---|---|
| Before | 4.2 | 15.2 | 4.6 | 1.3 | 4.4 | 29 |
| During, at 5,160 moves/s | 5.9 | 15.8 | 1.3 | 2.5 | 6.1 | 156 |
| After, on one host | 4.3 | 13.8 | 2.4 | 1.9 | 4.2 | 37 |

The generator was late in one window of 2 s before the drain; the other three had a p99 of 10 to 12 ms. Against those, the target's doubled load alone uses up the goal of 1.2.
With `GOMAXPROCS=4` and no batching delays, the p99 during the drain was 21.8 ms.

On a slower machine, a move cost 140 µs in the two hosts' loops, 145 in the gateways' and 65 in the stores'. No step is above a sixth of the hosts' share:
completing the move and detaching, attaching, importing, and encoding the copy. The source's runtime also spent a fifth of a core on returning memory.

## Cheap rooms under CPU pressure

A target sized its admission by the time from a construction's start to its end. While CPUs were scarce, that was mostly the wait for a worker and for the loop,
so cheap rooms moved as slowly as costly ones. It now uses the time for which the constructors ran.

One of two hosts drained about 2,500 awake rooms, with stores on tmpfs. The builds alternated, and each value is one run.

| Load | Duration before (s) | After (s) | p99 of edits that met a move, before (ms) | After (ms) |
|---|---|---|---|---|
| Two cores, 9,000 edits/s | 6.2, 6.0, 6.9 | **1.8, 1.7, 1.7** | 88, 32, 67 | 38, 34, 35 |
| Two cores, 4,000 edits/s | 1.7, 2.0, 1.7 | 1.7, 1.7, 1.7 | 11, 16, 11 | 15, 10, 11 |
| Four cores, 4,000 edits/s, `New` takes 2 ms | 6.0, 5.5, 3.5 | 4.8, 3.5, 4.8 | 14, 15, 10 | 13, 11, 14 |
| Two cores, 12,000 edits/s, which saturates them | Over 9.2 | 2.5 | 109 | **356** |

In the first row, the earlier build already had the higher latency before its drain, for no known reason. The last row is the cost: a saturated target no longer slows a drain of cheap rooms.
The same commit exempts wakes under the handoff deadline from the wait for a core. That part was not measured alone.
