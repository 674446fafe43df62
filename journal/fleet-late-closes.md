# Late closes and lost output in the fourth fleet run

**[M]** is measured, and **[I]** is inferred. Times are seconds of the run of f34c4fb2, whose figures are in [the fleet's deploy](fleet-deploy.md#the-fourth-run).
**No fleet has run the two changes below.**

## The reports of P5

[M] Outside the starved generator 192, 29 rooms violated P5. All reports are `long-handoff`.

| Rooms | [M] Records | Wait (s) | [I] Cause |
|---|---|---|---|
| 12 | Client and gateway are in the cut zone. A frame became due as the cut began, and the Close frame came late on a healthy path. | 2.24 to 3.94 | roomd, see the next section |
| 1 | The gateway is in the cut zone, and the path to its client was down for 7 s | 2.47 | Probably the same |
| 13 | The client is in the cut zone, and its gateway is not. It sent an edit during the cut, got the epoch message at the heal, and waited for the answer. | 2.41 to 4.69 | See [a late epoch message](#an-epoch-message-that-the-cut-delayed) |
| 3 | Two are before the faults, on the generators with the third and fifth highest p99. One follows a path that was down. | 2.31 to 2.89 | The generators' routes. They were not traced. |

## Closes in the cut zone

[M] The gateways log their closes about once per second. Both runs began to close at 417.8.

| Sockets that a typical gateway closed | Third run | Fourth run |
|---|---|---|
| Until about 419.0 | 9,000 to 14,500 | 5,000 to 10,000 |
| In the next second | The rest, at most 2,900 | 1,800 to 3,900 |
| In the second after that | Under 60 | Up to 5,000 |

[M] Those later counts are often just above a multiple of 250, such as 2,509, 2,260 and 1,770. That was the size of a [batch of closes](starved-takeover.md), which is new in this run.
[I] The loops therefore had 7 to 11 iterations per second, and the batches limited them to about 2,500 closes per second. **Wrong guess: mirrors.** Only 11 of that zone's gateways mirrored at any time, but nearly all closed late.

**A batch now lasts up to 100 ms instead of 250 sockets.** The deadlines already allow for a tick that is this late.
[M] In `TestLoopWithLongIterationsClosesAllSocketsWithinTheHandoffDeadline`, other work takes 100 ms per iteration. 798 of 4,000 sockets closed in time before, and all do now.
The cost is that a healthy loop closes up to 2,500 overdue sockets before it reads whether their rooms have resumed, and a starved one 400.
A batch size that follows the length of the last iteration was rejected on paper, because it would bound nothing on a loop whose closes are slow.

## Why the iterations were long

[M] In both runs, three sampled gateway machines of the cut zone spent 12 to 14 s in user mode from 414 to 424, and 8 to 11 s in the kernel. In the deploy, that ratio is 0.45 to 1.5.
Each sampled gateway used 6.3 to 7.7 s of CPU time, so [I] its loop was saturated for the whole cut.

A stream without an owner ranks the hosts, excludes the first if it is unreachable, and ranks them again. If none is reachable, that takes cubic time, and every rejoin repeats it every 200 ms.
**A search that has failed on eight hosts now checks in one pass whether any is left.** It makes the same dials.

[M] `BenchmarkAttachBatchWithoutAReachableHost` makes 256 attempts with 300 hosts. In alternating runs on shared CPUs, they took 2.0, 2.2 and 5.0 s before, and 11, 17 and 26 ms after.
[I] A dozen such attempts would explain an iteration of 100 ms, but no fleet gateway was profiled. A search still takes milliseconds while only one or two of 300 hosts are reachable.

## An epoch message that the cut delayed

[I] The 13 rooms moved at about 417, and their gateways sent the epoch message then. TCP delivered it at the heal, when the edit reached the gateway too.
For the gateway, that edit arrived 8 s after the message, so it had [10 s](../docs/guarantees.md#time-limits). The checker sees an edit that crossed the message, and allows 2 s.
[M] Twelve got their answer, and one was closed. The gateways' side of these sockets was not recorded.

**Nothing was changed.** A gateway could keep the 2 s until the client has acknowledged the epoch message, by its echo or in TCP.
That would satisfy the checker, but close these sockets in the midst of the rejoins, a second or two before their answers.

## `output_lost`

| [M] | 424 to 434 | 434 to 444 | 444 to 454 | Final read |
|---|---|---|---|---|
| Fourth run: closes; evicted hosts | 15; 24 | 12; 6 | 1; 0 | 71; 12 |
| Third run | 3; 4 | 0; 0 | 0; 6 | 0; 0 |

[M] No host counted a stream that lost output, and no gateway closed more than three sockets in a phase. So single sockets lost a reply or a snapshot, and no room's log was short.
In the final read, machine 66 was evicted at 473.8 and machine 68 at 475.3, both for stalls. One close had the deadline `download`.

[I] The final read asks every room for its whole state, with several requests per socket. Replies are not logged, and one above 128 KiB is [repeated only once, within 1.5 s of its request](../docs/programming.md#large-frames).
A request that has already waited for a stalled host is past that. The third run had no eviction in its final read. **No bug was found, but the closes were not reproduced,** and the metric does not say which of its ten sites closed a socket.

## `stall_timeout`

[M] There were 279 from 434 on, against 999 in the third run.

| Closes | [M] Deadline | [I] Cause |
|---|---|---|
| About 120 from 434 to 444, and 48 in the final read | `handoff_frame`, at the evictions of machines 60, 66 and 68 | The frame was already older than the handoff's limit when its stalled host was evicted. Such a close has this cause by design. |
| 110 from 437 to 450 | `frame`, and one `room_progress` | Some small rooms answered nothing for over 9 s |

[M] The second group is spread over more than 60 gateway machines, and names some rooms up to five times, over 8 s. No host had a commit of over 4 s then.
From 434 to 444, only store 18 answered loads with `busy`, 87 times, and it had 94 of the 167 fenced loads. Both ended with the closes.
[I] `busy` means here that the asking host's link was closed or had 16 MiB unsent. So a few rooms could not load from that store. **The host and the reason were not found, and this is not fixed.**
