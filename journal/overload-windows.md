# The windows' minimum in an overload

## Problem

Steady rooms miss a p99 of 250 ms in `overload-2x` and `overload-3x`. A log of one link's window, with two server cores, showed two phases.
In the first 1.5 s, 110 to 130 KiB were in flight, and the median batch took up to 214 ms. The window then reached its minimum of 32 KiB, and the median stayed at 35 to 100 ms.
Every link keeps that minimum, so a shared bottleneck queues their sum.

## Options

`TestSteadyRoomsAtTheStartOfAnOverloadOfNineLinks` overloads a store's interface through nine links. The goodput is that of one link, in `TestSteadyRoomsInOverload`. Each figure is one seed.
All variants also reduce the window in one step when the overload is detected.

| Minimum in an overload | Steady p50, p99 (ms) | Goodput (edits/s) |
|---|---|---|
| **32 KiB, as before** | 215, 352 | 4,690 |
| 32 KiB, and the base latency never rises | 197, 328 | 4,673 |
| 16 KiB | 130, 287 | 4,636 |
| 8 KiB | 77, 283 | 4,537 |
| 8 KiB, and batches of 4 KiB | 74, 283 | 4,646 |

No variant meets the goal. The nine windows of 64 KiB that precede the detection take 288 ms by themselves.

**The cost of 8 KiB is on slow paths.** Twenty rooms sent 2,000 edits/s over one link, with no bottleneck.

| Latency to the stores (ms) | Their p99 with 32 KiB (s) | With 8 KiB |
|---|---|---|
| 5 to 60 | 0.09 | 0.09 |
| 100 to 120 | 1.2 | 1.9 |
| 10 to 150 | 5.0 | **The run failed its checks** |

A window takes that variance for a queue, and its minimum is then the link's throughput. A fleet has such latencies, so **nothing was changed.** The commit "Shrink an overloaded window at once, and to 8 KiB" has the variant.

## Real processes

Four clusters ran at a time on an otherwise idle machine with 32 cores, and each got other cores in each round. The virtual CPUs waited for under 2 s per round.

| Workload | Minimum | Steady p99 (ms) | Closed sockets | P5 |
|---|---|---|---|---|
| `overload-2x` | **32 KiB** | 385, 295, 270, 324 | 189, 113, 154, 89 | Held |
| | 8 KiB | 324, 287, 274, 516 | 355, 308, 371, 349 | Held |
| `overload-3x` | **32 KiB** | 1,016, 492, 311, 240 | 570, 310, 454, 281 | Held |
| | 8 KiB | 410, no figure, 438, 369 | 668, 581, 575, 525 | Violated once, by a lag of 10.204 s |

**Wrong guess: that the minimums determine the p99.** The smaller one gained nothing there, and closed more sockets. Where CPU time is the bottleneck, a gateway's reads and writes saturate it whatever the windows admit.
The violating frame was a fast sender's, in a room without a move. It may have [met backpressure](bugs/backpressured-frame-outlasts-time-limits.md) that the checker did not expect. That was not traced, and nothing ties it to the variant.

**Untried:** one minimum per gateway loop, which its overloaded links divide. A single slow link would keep all of it.
