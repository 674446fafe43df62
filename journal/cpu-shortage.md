# A cluster that is short of CPU everywhere

## Problem

A run of `mesh` that happened to lose a fifth of its CPU time closed 237,000 of 407,000 sockets. Closes cause rejoins, which kept the cluster saturated. It was not known what closed the first sockets.

## Reproduction

A scaled copy had 15 hosts, 12 gateways, 53,000 sockets and 2,000 edits/s, on four cores that it shared with its generators. `steal-cpu` stopped all nodes for 70% of the time, in bursts of 40 ms,
during a deploy. A lighter variant with 40% closed nothing. Temporary log records gave the age of each host's evidence of membership, each late link's silence, and each closed stream's state.

**Wrong guess:** that hosts lost their evidence and flooded the stores with ownership checks. That check never ran, and the hosts' links queued for under 100 ms. All three loops were at the gateways.

| Loop | Evidence | Change |
|---|---|---|
| A loop's slice for links was 5 ms of wall time. One preemption ended it, so an iteration read one link. | Some links of a gateway were unread for 4 s, beside others that it had just read | One event counts for at most 2.5 ms, and links get 20 ms |
| With most links 0.9 s late, a gateway took itself for cut off, and lowered its limit to 1 s | The median limit at a close was 1.0 s, and most closed streams were still attached | A link whose confirmations advance keeps the whole limit |
| A drain moved at least 1,500 rooms per second, and each move starts a 2 s deadline | After the first change, nearly all closed streams were between two owners | A target's window of moves follows how soon gateways attach |

| Cumulative | Closed sockets, one run each | Rooms that violated P5 |
|---|---|---|
| Before | 21,200; 16,192 | 99; 56 |
| The slice, with 1 ms per event | 5,345 | 83 |
| The other two, not measured apart | 85 | 2 |
| As committed, on a later build | 2 | 1 |

The deploy took about 20 s in all of them. The last violation was a wait of 2.26 s against the limit of 2.2 s, so **P5 does not hold at this shortage.**

`bench/run.sh mesh-steal` ran once per build on 32 cores. The hypervisor also withheld 86 s and 58 s of CPU time, so the latencies are not comparable.
The second build began every window at 4 moves.

| Build | Closed sockets | P5 | p99 (ms) | Deploy (s) |
|---|---|---|---|---|
| Before | 105 | Held | 549 | 34.2 |
| The three changes | 0 | Held | 401 | 33.6 |

That workload stops only the servers, and did not reproduce the collapse. Without the first closes no rejoins occurred, so they were [measured apart](#rejoins).

## Designs for the window of moves

- **Slow start for every drain** failed three tests of a healthy cluster, such as a drain over a slow store. It now applies only if the source's links queue.
- **The whole pause as the signal,** with the transfer's commit, was rejected on paper. A disk with syncs of 300 ms would reduce a drain to three rooms per second.
- **Holding a move's slot until its gateways attach** was rejected on paper. One dead gateway of two would hold most slots.
- A degraded source bypasses the window. Its redirects are late through its own fault, and its rooms gain by leaving.

**Cost.** A gateway that is already over 1 s behind and is then cut off begins to close later than before, so some of its Close frames can miss the 2 s.

## Edits at three times the capacity

The studio workload offered 24,000 edits/s to two server cores for 14 to 15 s, beside 300 steady rooms. Each figure is one run, on a machine with other work.

**P5.** Fast senders stayed open without an answer for 10.3 to 13.5 s, in 6 rooms of one run. Their deadlines had begun 1.2 to 4.6 s after they had sent the frame.

- A socket with a backlog was read at a quarter of its wait. What that read left in the kernel counted as arriving then. The interval is now at most 300 ms while the input has deadlines. A unit test shows this cause.
- Input was deferred from half of the room's limit, which also counts cursors and overhead. While the link is overloaded, it now keeps its deadlines until reading stops. This cause is inferred from the traces. A unit test shows its effect: a close after 15 s instead of 10.

One of ten later runs still had a violation, of 10.29 s in one room. Three runs of the shorter variant had none before the change either, and 16 simulations did not reproduce it.
**The evidence for this fix is weak, and P5 does not always hold.** One run at twice the capacity kept it, with a steady p99 of 324 ms.
Fast senders still close at 10 s, 90 to 330 per run. Their backlog exceeds what the cluster can commit in that time.

**Steady rooms.** At p99, their edits waited 100 to 250 ms for the gateway to read them, 80 to 200 ms for the window, and 140 to 340 ms for the answer. The first two seconds were the worst, because windows still had the size that the setup had given them.

| Design | p99 (ms) |
|---|---|
| Before | 786, 352, 422 |
| **Quiet sockets are read first, and a window gives up its unused size;** not measured apart | 352, 279, 328, 274, 287, 231 |
| That, and a window stays overloaded for 2 s | 385, 274 |
| That, and its base latency never rises | 225, 283 |

**The goal of 250 ms is still missed.** The last design lowered the median from about 85 to 62 ms, but its p99 is within the noise, and slow disks would need another rule.
A gateway's iteration takes 20 ms at the median and about 100 ms at p99, and an edit needs at least two.

**At full size,** with the loop period and the turn queue, three server cores got 24,000 and 36,000 edits/s for 15 s. Five other clusters ran on the same machine.

| Load | Steady rooms' p99 (ms) | Closed sockets | P5 |
|---|---|---|---|
| Twice the capacity | 479, 303, 246 | 216, 194, 186 | Held three times |
| Three times | No figure, 250, no figure | 534, 416, 409 | Violated in the first and third run, in three rooms in all. The reported waits were 10.29 and 10.33 s. |

**Both goals were still missed.** The cause of the P5 violations was [found later](unread-input.md).

## Rejoins

1,000 steady rooms had 2,000 edits/s, while 12,000 sockets of other rooms left 0.5 s after each join and joined again. On one server core, that closed no steady socket, but raised their p99 from 25 to 377 ms.
A loop kept 24 permits however long joins took, because that minimum is meant for slow disks. It now falls to a sixth with the loop's starvation.

| Server cores | Minimum | Steady p50 (ms) | Steady p99 (ms) | Joins in 10 s |
|---|---|---|---|---|
| 2 | Fixed | 80, 63, 74 | 254, 126, 162 | 18,815; 20,841; 17,535 |
| 2 | **Falls** | 45, 53, 60 | 123, 108, 117 | 11,335; 12,064; 11,771 |
| 1 | Fixed | 164, 158, 164 | 967, 1,032, 1,229 | 5,899; 5,393; 4,706 |
| 1 | **Falls** | 84, 100, 87 | 664, 1,425, 967 | 5,466; 2,847; 4,184 |

No run closed a socket. **The cost is up to 40% fewer joins while the cores are saturated.** On one core the p99 did not improve, and an earlier pair on another machine had 377 ms before and 606 after.
Gateways then refuse over 1,400 dials per second. Accepting and parsing those is a quarter of their CPU time, and no permit limits it.

## A mass wake

After a deploy, 30,000 hibernated rooms with a constructor of 2 ms got edits within 2 s, on seven cores. In one run, 200 rooms with steady edits missed none, at a p99 of 40 ms.
Their slowest edit took 8.3 s, probably in a room that had just hibernated. 4,396 senders of the waking rooms closed at 10 s, because the constructors need 60 s of CPU time. Nothing was changed for that.
