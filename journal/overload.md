# Overload

**Problem.** `small-rooms` at 100,000 edits/s on 3 cores fell to 10,000 edits/s at first. Shards lost their
leaders and 8,255 of 10,000 sockets closed. On 2 cores a healthy host was evicted. Hosts ran every event
that they had, so the queue formed in the store.

| Change, cumulative (one run each) | Sockets closed |
|---|---|
| A host bounds its uncommitted turns; streams share a link in batches of 8 | 800 and 85 in 10 s |
| Stream windows of 64 while a host is behind | 3,032 in 20 s |
| Windows of 16 when it is further behind; batches of 8 removed | 167 in 20 s |

Alternating 10 s runs: v0.1.0 committed 16,300, 24,400 and 22,000 edits/s and closed 5,176, 5,970 and
6,531 sockets in 3.6 GiB. The new build, which also has other speed work, committed 37,700, 40,000 and
46,700 and closed 72, 3 and 1 in 2.5 GiB. Neither evicted a host. Below the closes that remain is
probably the order of arrival within a room: a stream waits behind the others' windows.

## Flood

Other rooms first seemed to wait 14 s. That was the generator, whose loops they shared with the
flooding clients. The real fault was that output outran all 5,000 readers, and all were closed. A
gateway now holds input back while most sockets are blocked. With 2 gateways no socket closed (one
run). **Open:** with 40 gateways about 5,800 still close; the cause was not established.

## Steady rooms at three times the capacity

**Problem.** Rooms within their fair share had a p99 above 1 s, against a goal of 250 ms. **The goal is still missed:** the p99 is now 300 to 680 ms, and goodput is about a fifth lower. [Later work](cpu-shortage.md#edits-at-three-times-the-capacity) has not met it either.

Half of `overload` ran for 12 s on two server cores, with stores on tmpfs. The busy rooms' generator had three cores and was saturated, and the steady rooms had their own.
Other work on the machine changed the goodput of one build by almost a factor of two. Each value is one run. Goodput counts the turns of seconds 3 to 9.

| Design | p99 of steady rooms (ms) | p50 (ms) | Goodput (1,000 edits/s) |
|---|---|---|---|
| Before (1637640) | 1,540, 1,311, 1,458 | 393-406 | 52, 60, 51 |
| A target of 20 ms in a lasting overload, shares by socket count, and a smaller charge per batch (65349f0) | 778, 557, 754 | 106-113 | 55, 42, 48 |
| That, and a batch that has grown waits again | 252, 328 | 95-121 | 52, 39 |
| **That, smaller savings, and a wait that ends with the previous batch's answer** (2060240) | 303, 430, 393, 680, 303 | 85-135 | 38, 45, 31, 58, 34 |
| The same without the target of 20 ms | 1,360, 1,081 | 381-426 | 48, 56 |

The second row alternated with the first build, which then had 1,704, 1,507 and 1,556 ms, and the last two rows with each other. In those earlier runs the generator had two loops,
and stalled for up to 2 s. The checker found a socket up to 0.5 s past its limit in all three of the first build, and in one of the second. No run with three loops had a violation.
In `TestSteadyRoomsInOverload`, the first three rows have a p99 of 106, 56 and 52 ms, at equal goodput.

**The short target gives most of the gain, and costs the goodput.** Gateways then use more of the cores, and stores less. The cause was not isolated.
After an overload of 6 s, the steady rooms were below 100 ms again in its 9th second before, and in its 10th after, in one run each.

**The first seconds.** The second row had a p99 of 1.4 to 1.6 s in the first second, although its links answered within 150 ms. A busy room entered the fair queue
with its first two frames, and sent 16 KiB at its turn. A steady room's batch then ranked behind a whole round.

**The third row failed a fault test.** A room with a batch in flight waited for a grant, and the small batches of other rooms kept the window full. That hid a starved host's
queue from the controller, and `TestHostWhoseTurnsWaitForACoreIsReplacedInTime` took 1.9 s instead of 1.2. Ending that wait let rooms spend their savings at the start of an overload,
with a p99 of 930 ms in that second. Savings are therefore 2 KiB per room, and not per socket.

| Rejected, one or two runs each | Result |
|---|---|
| Clients get as long a time slice as the previous iteration took | 1,671 ms. A wrong guess: the first seconds' queue was not in the loop. |
| A charge of 1,536 bytes per batch instead of 512 | 332 and 348 ms, and no more goodput |
| Any number of small batches in flight | 377 ms; that fault test failed by 3 ms |
| A room with a backlog never bypasses the window | 229 and 244 ms, but it may then send nothing to a stalled host, which `TestEveryRoomReachesAnOverloadedHost` forbids |

**What remains.** A link's round trip is 40 to 150 ms at its smallest window, and a gateway's iteration takes up to 80 ms, because ten processes share two cores.
System calls are 59% of a gateway's profile. The delay estimator's reads of `TCP_INFO` were 9%, because a standing queue started a probe after every room. [Their rate is now bounded](host-pacing.md#the-cost-of-probes).
