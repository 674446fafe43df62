# Baseline: v0.1.0

Commit `e8ff0018042311ec1c6d5da25f870b5614b9e379`, before any speed work. Later versions are measured against it.

Six consecutive runs on an otherwise idle 32-core AMD EPYC virtual machine, with the default cluster (3 stores, 3
hosts, 2 gateways, 2 controllers) and 1 s of warmup. Ranges are the minimum and maximum. Latency is from an edit's
scheduled time to each other socket. No run closed a socket or violated a promise.

With `roomd bench --server-cpus 0-3 --generator-cpus 4-15`:

| Flags | p50, ms | p99, ms | Server cores | Server CPU per edit |
|---|---|---|---|---|
| `--rate 200 --duration 4s` | 1.6-2.0 | 2.7-3.6 | 0.74-0.89 | 4,100-4,900 µs |
| `--rate 10000 --duration 6s` | 7.2-13.3 | 44-70 | 3.1-3.2 | 310-322 µs |
| `--rate 20000 --duration 6s` | 17-47 | 78-162 | 3.3-3.5 | 167-175 µs |
| `--workload hot-room --only-class --duration 4s` | 14.6-18.4 | 34-39 | 2.4-2.6 | 2.4-2.5 µs per delivery |

With `roomd bench --workload studio --rolling-deploy --duration 8s`, not pinned:

| Figure | Range |
|---|---|
| Moves per second | 1,749-1,989 |
| p99 of all edits | 19-51 ms |
| p99 of the about 1,170 edits that may have met a move | 9-21 ms |
| Longest pause | 11-105 ms |

## What it says

- At p99 <= 50 ms the baseline sustains about 10,000 edits/s, below the best peer's 16,700.
- Batching that only comes from the loop being busy is not enough. Ten processes on four cores spend most of their
  time waking each other: the cores are already 78% busy at 10,000 edits/s, and doubling the rate adds almost no CPU.
- "May have met a move" is derived from the epochs that clients see, so it includes each idle room's first edit after
  its move. Only 2 to 9 of those edits were in a room that was busy at the time. The row understates the real figure.
