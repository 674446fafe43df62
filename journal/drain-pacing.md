# Drain pacing

**Problem.** A drain moves 13,000 rooms, each by one store command. It should take under 3 s and
should not delay the commits of other rooms, on any hardware.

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

Unmoved rooms still miss their goal in `bench/run.sh drain`: 1.8 and 2.2 times, down from 6.1 before the
random order and the prompt trimming of outboxes. In a smaller drain the target's loop was about 45%
busy, with system calls a third of its profile and importing a tenth.
