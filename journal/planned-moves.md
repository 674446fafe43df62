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
8,000 edits/s needed up to 2.2 s for 13,000 rooms and closed 564 sockets. That case was not repeated.
