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
