# Allocation, huge pages, PGO and GC headroom

## Problem

In 0.5.0, bookkeeping and allocation were 36 of an edit's 108 µs in `small-rooms`. The goal was to halve them, and with the [loop period](loop-period.md)
and [cheaper commits](cheaper-commits.md) to serve 2.5 times centrifuge's rate, where the roofline is 72,000 edits/s.
**Both were missed.** Reusing memory saves 1 to 6% of the CPU time, and roomd serves 1.0 to 1.3 times centrifuge's rate.

## Method

In **pairs**, two clusters run at once on three CPUs of a busy machine, with a fourth for the generators. They share caches, so pairs overstate savings in memory traffic.
In **sets**, four clusters run at once on 32 cores, each with four server CPUs. The hypervisor withheld 0.6 to 5.3 cores during those, so their latencies mean little. The checker was on in all runs.

## The profile before

| Share of the role's CPU time | Gateways, `small-rooms` | Hosts | Gateways, `studio` | Hosts | Gateways, a tenth of `mesh` | Hosts |
|---|---|---|---|---|---|---|
| Socket writes | 57% | 4% | 43% | 10% | 31% | 13% |
| Socket reads | 4% | 3% | 7% | 6% | 5% | 3% |
| Polling and pausing | 3% | 2% | 5% | 6% | 7% | 9% |
| Go's scheduler and monitor thread | 1% | 3% | 2% | 5% | 4% | 8% |
| Allocating and marking | 4% | 13% | 3% | 8% | 8% | 9% |
| Reading the clock | 2% | 2% | 2% | 1% | 2% | 2% |

The rest is flat: no function of roomd has over 2% by itself. Reading `/proc/stat` under CPU pressure takes 0.5 to 1.2% of each role, and the gateway's queue probe up to 1.3%.
Compression and transfers do not appear, because these workloads use neither.

## Reused memory

| Path | Allocations before | After |
|---|---|---|
| A gateway's message on the host | The message, its lists, and a copy of the whole read | One per payload |
| A commit, from its writes to its submission | The request, two closures, the writes, the stream states and the encoded outputs | None |
| A keepalive or probe | The message at both ends, and a copy of the rest of the read | None |
| A probe of CPU pressure | A timer and a closure | None |
| Relayed cursors on the gateway | A list per message | None |

| µs per edit | Hosts before | After | All servers before | After |
|---|---|---|---|---|
| Pairs, `small-rooms` at 6,000 edits/s | 60, 46, 53 | 53, 41, 46 | 209, 178, 193 | 200, 172, 183 |
| Pairs, `mesh` at 500 edits/s | 462, 421, 490 | 426, 393, 434 | 1,676, 1,610, 1,792 | 1,587, 1,527, 1,679 |
| Sets, `small-rooms` at 25,000 | 36.0, 33.3, 31.3 | 34.6, 32.8, 30.3 | 124, 119, 118 | 125, 118, 118 |
| Sets, `studio` at 2,000 | 227, 186, 187 | 214, 181, 177 | 929, 855, 861 | 1,000, 874, 842 |

The stores' time in `studio` varies by more than the gain, because they compact the preloaded state during the measurement. That is also why `studio` costs more after a longer
warmup. In those sets, with 10 s of warmup and 10 s of measurement, 0.5.0 needed 1,196, 1,325 and 1,354 µs, so the ratio was 0.62 to 0.84, where runs of 4 s [gave 0.45](loop-period.md).
Alone on three CPUs, it was 0.71 to 0.77. Neither length shows a store's steady state.

What a host still allocates per edit outlives the message: the event's payload, the handler's copy of it, the stored value, the outputs' payloads and their list.
A gateway copies each payload once, and allocates an entry per reply. All of its allocation and marking is 4% of its time in `small-rooms`.

## Left out

| Sets, `small-rooms` at 25,000 edits/s | µs per edit | Peak RSS (MiB) |
|---|---|---|
| Reused memory | 118.6, 119.0, 121.8 | 859, 897, 870 |
| With huge pages | 116.2, 116.0, 120.0 | 823, 923, 871 |
| With huge pages and PGO | 116.4, 118.6, 120.6 | 834, 905, 889 |
| With huge pages and four times the GC headroom, up to 128 MiB | 115.8, 118.1, 117.4 | 1,285, 1,387, 1,398 |

- **PGO** gained nothing there, nor in four pairs (0.99 to 1.06 times the CPU time). The profile merged all nodes under `small-rooms` and `studio`. A `default.pgo` would also recompile every dependency, which took 260 s of CPU time.
- **More headroom** gained nothing measurable for half as much memory again. `GOGC=400` saved 4% in one pair, for 42% more memory.
- **`MADV_HUGEPAGE` on the heap** saved 3 to 9% in pairs, for 9 to 51% more memory. Its 1 GiB allocation also raised the GC headroom, so that is not its gain alone.
  It lets a page fault on the event loop wait for compaction, and lets the kernel refill memory that the runtime counts as released.
- **`MADV_COLLAPSE` on blocks that are seven eighths resident** has neither fault, and is the second row above. It saved hosts 5% and all servers 2%, at no cost in memory.
  **Wrong guess: that a collapse takes a fraction of a millisecond.** It takes 1 to 7 ms, during which a thread that touches the block waits, and a deploy's new hosts would make the most of them.
  With collapses limited to 5% of the CPU time instead of 25%, six pairs had 0.99 to 1.02 times the CPU time, also after 50 s. See the commit "Revert the collapse to huge pages".

## Beside centrifuge

These are three rounds of `bench/peers` with steps of 4 s, on an undisturbed machine. The build included the collapses at 25%. The two tables were measured at the same time, on different CPUs.

| `small-rooms` within a p99 of 50 ms | Edits/s | Busy cores of four | p50 (ms) |
|---|---|---|---|
| roomd | 22,000, 20,100, 26,400 | 3.0, 2.8, 3.0 | 27, 22, 27 |
| centrifuge | 16,400, 19,700, 19,700 | 3.5, 3.6, 3.5 | 11, 10, 10 |

| With `-steal 0.4`, edits/s | roomd's p50 (ms) | centrifuge's | roomd's p99 (ms) | centrifuge's |
|---|---|---|---|---|
| 3,000 | 18, 15, 15 | 7, 8, 6 | 89, 60, 61 | 80, 57, 61 |
| 6,000 | 21, 20, 17 | 14, 13, 11 | 96, 94, 109 | 97, 94, 77 |
| 10,000 | 32, 30, 27 | 40, 57, 20 | 143, 104, 143 | 369, 533, 116 |
| 15,000 | 58, 55, 36 | 168, 219, 64 | 225, 215, 137 | 3,473, 3,867, 1,491 |

On other days, 0.5.0 served 26,400 to 34,700 edits/s and centrifuge 21,600 to 23,700. 0.5.0 did not run in these rounds, so they cannot rule out that this release serves less.
With steal, neither system met 50 ms at any of these rates. roomd sustains the higher rate, and is slower at the median below 10,000 edits/s.

**Latency limits roomd's rate, with one core idle.** At 31,700 edits/s it used 3.2 to 3.4 cores, with a p99 of 65 to 78 ms. The turn delay takes up to half of the 50 ms, and the p99 is
17 to 40 ms above the median near the limit. That tail was not traced, and is the next thing to study. Beyond it, the gateways' socket writes are over a quarter of all CPU time, and only longer batches make them fewer.

## Against 0.5.0 at saturation

The rounds above left open whether this release serves less than 0.5.0. `bench/peers -rate` then ran both alternately, for 6 s per rate on four cores, with dfa71d2d as the new build.
In the first of three pairs, the hypervisor withheld about five cores.

| `small-rooms`, edits/s | p99 of 0.5.0 (ms) | p99 now |
|---|---|---|
| 22,000 | 56, 67, 51 | 70, 43, 53 |
| 26,000 | 49, 66, 63 | 1,966, 71, 57 |
| 30,000 | 844, 118, 113 | 6,357, 85, 77 |
| 34,000 | Undelivered, 174, 148 | 160, 104, 90 |

The undisturbed pairs show no loss, and a lower p99 from 30,000 up. Both builds leave about a core idle at every rate.
`studio` ran beside them at 2,000 edits/s, and cost 0.89, 0.53 and 0.51 of 0.5.0's CPU time. Runs of 4 s had given 0.45, because they end before the stores compact.
