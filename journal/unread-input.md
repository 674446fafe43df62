# Waits that no clock counted

## Problem

P5 failed in about two of three runs of `overload-3x`, and in many runs of `host-crash` on four cores. The new [join permits](join-capacity.md#real-processes) were suspected.
Temporary records gave each read of a socket with its size and its acceptance, each close with its age, and the gaps between a gateway's ticks.

## Overload: input that a read leaves in the kernel

The gateway closed on time by its own clock: 764 closes had ages of 9.25 to 9.38 s. But the violating frame's deadline had begun 1.66 s after its client had sent it.
A traced socket showed why. It was read four times, 16 KiB each, 0.13 to 0.54 s apart, because a round of the ready sockets took that long.
Its receive window was closed meanwhile, and 0.5 MB followed in the next 0.2 s. Every read counted as the arrival of its bytes.

**The broken rule:** a frame's time begins on arrival, unless it meets backpressure. The earlier guess, postponed reads, was wrong for this socket, which was never paused.

The event loop now reports since when the first byte of a read has waited (`internal/env/arrival`). That is the poller's report, or an earlier one if a read has left input behind.
From 48 KiB of waiting input the window may be closed, so the client's further bytes get that time too, up to the socket's input limit. Backpressure discards the times.

| Rejected on paper | Reason |
|---|---|
| A lower limit than 9.25 s | The error has no bound |
| Each full read passes its time to the next, without asking the kernel | A client whose frames have exactly the size of a read would accumulate age in a healthy cluster |
| The kernel's receive timestamps | They omit what a closed window holds back |

The builds ran side by side on 32 cores, with stores on tmpfs. The machine's virtual CPUs waited for 25 s in the first run. The checker tolerates 10.2 s.

| `overload-3x` | Rooms that violated P5 | Longest wait before a close (s) | Closed sockets | Steady rooms' p99 (ms) |
|---|---|---|---|---|
| Before | 23, 0, 0 | 12.98, 10.19, 10.11 | 336, 294, 316 | No figure, 227, 323 |
| **With arrival times** | 0, 0, 0 | All under 9.7 | 546, 226, 357 | 1,024, 249, 282 |

**Costs.** Deadlines end earlier on a gateway that reads late, also those of a handoff, so it can close more sockets. A read that fills its limit costs one more system call.
The simulator has no queue of ready sockets, so it did not reproduce this.

## A crash on four cores: both ends are starved

Five gateways, five generators, the stores and the hosts share the four cores. The late frames were of two kinds.

- **The generator reads late.** One acknowledgment was reported after 4.17 s, and had been in the generator's kernel for 2.16 s. Its stall meter deducted only 1.6 s, because a loop with many ready sockets still runs its timers.
  Close frames were read 1.4 to 3.1 s after the gateway had closed them. The checker now accepts a frame that the kernel shows to have arrived in time. That cleared every report in 3 of the 10 runs below that had any.
  It is a lower bound: a later frame on that socket hides the arrival of the first.
- **The gateway closes late.** A close took 250 µs or more per room, against the 40 µs per socket that the slack assumes, and one tick lasted 1.15 s.
  Senders waited for that tick. So did idle sockets whose room another gateway had already edited.

| Variant, seven clusters at a time | Runs that violated P5 | Closed sockets of 78,000 |
|---|---|---|
| Before, with the new checker | 1 of 6 | 10,681 to 19,583 |
| Arrival times, and idle rooms attach in order of their last edit | 4 of 6 | 4,124 to 23,300 |
| That, and a tick closes at most 1,024 idle sockets | 2 of 9 | 8,862 to 17,156 |

**Neither variant showed a gain, so only the arrival times were kept.** A limit of 256 closes per tick, in one run, shortened the gaps to 0.34 s. But closing then competed with the rejoins, and ended after 5.9 s.
**P5 still fails in this workload,** as on [any starved gateway](bugs/late-close-on-a-delayed-gateway.md). The takeover needs more CPU time than its 2 s have, and the closes need more again.
A remedy must make the takeover cheaper, or tell a gateway which of its idle rooms have been edited, so that it need not close the others.

## The committed build

Six clusters ran at a time. **All three runs were disturbed:** the virtual CPUs waited for 37, 103 and 429 s.

| Workload | Rooms that violated P5 | Closed sockets | Steady rooms' p99 (ms) |
|---|---|---|---|
| `overload-3x` | 0, 0, 0 | 627, 725, 835 | 950, 438, 393 |
| `overload-2x` | 0, **1**, 0 | 306, 218, 361 | 638, no figure, 307 |
| `host-crash` | 0, 0, **2**, 0, **8**, 0. The first two each had excused sockets. | 12,005 to 24,900 | |
| The same with `joinscale.MaxScale = 1` | None in six, and none excused | 9,406 to 19,418 | |

**The violation in `overload-2x` is unexplained.** Its report was not kept, and no close in that run came after more than 9.7 s. Most of the 23 rooms above had no late close either.
A candidate is input that the gateway defers while the checker sees less than 512 KiB unanswered.

**The join permits are still suspected in `host-crash`.** With them, four of six runs had a report or an excuse, and none of six without, as in the earlier series. Each variant always had the same cores.
The late frames had waited over 3 s in the generator's kernel, so faster rejoins may starve the generators. That was not traced.

## Where the other rooms wait

Nothing was changed for these two goals. The figures are from the two undisturbed runs of the first table.

**Steady rooms in an overload.** Their edits of over 200 ms waited, on average, 85 ms until the gateway sent them and 180 ms for the answer. Over a third of them were in the overload's first second.
A shortened `overload-2x`, with 15 of its 25 s overloaded, had a p99 of 335, 385 and 512 ms. Its last run printed no verdict, for an unknown reason.

**Large writes.** The other rooms' p99 was 62 and 65 ms, and 630 ms in the disturbed run. Their edits of over 35 ms did not wait in the gateway. Over half had a commit of over 35 ms, and a third spent that long in the store.
Over 400 writes of the stores' logs took more than 11 ms, with a median of 15. A small commit can wait for one such write, and then for its own.
**Wrong guess: the bursts of a checkpoint on the store's loop.** Its slow reads and flushes added up to only 2 s in three stores. Halving a large entry, whose outbox repeats the value, is the next candidate.
