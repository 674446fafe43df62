# A takeover on starved cores

## Problem

`host-crash` closed 12,000 to 25,000 sockets on four cores, and [violated P5](unread-input.md#the-committed-build) in two of six runs. The scaled join permits were suspected.
`perf` sampled all processes of a failing run, and the gateways' logs gave the times of their closes.

## Causes

| Evidence | Change |
|---|---|
| One tick closed 4,099 idle sockets and lasted 1.08 s. The loop read no link meanwhile, so answers waited, and so did the deadlines of their senders. | Idle streams close in batches of 250 sockets. One that resumes first stays open. |
| Of the gateways' 1,458 ms of CPU time in the first 1.35 s, 534 wrote epoch messages to idle sockets. The generators spent about 400 ms reading them. | They wait until no stream waits to attach, or the room has output |
| Another 428 ms were ticks of streams that only waited | Such streams are parked until the first can be overdue |
| Once sockets had closed, `connect` took two thirds of all four cores. Linux tries every even port first, and a gateway's 15,600 sockets need more than those 14,116. | `IP_LOCAL_PORT_RANGE` makes it use both kinds. The setup fell from 37 to 22 s. |

## Results

Eight clusters ran at a time on 32 cores, and each variant got other cores in each round. A first round timed out in all clusters, while the virtual CPUs waited for 2,383 s.
In the other three they waited for 73, 8 and 1 s. Clusters with the cheaper `connect` have their takeovers earlier and together, so only rows with the same generator are comparable.

| Gateways | Generator | Closed sockets | Rooms that violated P5 | Takeover (s) |
|---|---|---|---|---|
| Before | Before | 3,921, 0, 0 | 2, 0, 0 | No figure, 1.50, 1.65 |
| Before, with the permits' scale fixed at 1 | Before | 3,587, 0, 0 | **4**, 0, 0 | No figure, 1.76, 1.42 |
| Before, without the early refusal of a backlog | Before | 1,342, 0, 0 | 0, 0, 0 | 1.78, 1.73, 1.68 |
| **All three changes** | Before | 0, 0, 0 | 0, 0, 0 | 1.41, 0.98, 1.00 |
| Before | Cheaper `connect` | 8,053, 44, 0 | 23, 0, 0 | No figure, 1.85, 1.79 |
| Postponed messages and parking, not measured apart | Cheaper `connect` | 0, 0, 0 | 0, 0, 0 | 1.44, 1.07, 1.14 |
| **All three changes** | Cheaper `connect` | None in six runs | None | 1.05 to 1.52 |

**Wrong guess: the join permits.** P5 also fails with the scale at 1. A backlog is refused after 5 s at the earliest, which is after the load has ended. In the earlier series each variant always had the same cores.
**Wrong guess: that `connect` caused the violations.** Making it cheaper alone prevented none.

No run above reached the batches of closes. Their test charges 250 µs per close: a sender then waited 2.44 s before and under 2 s after, and under 1,000 of 4,000 idle sockets close instead of all.

Two runs under `perf`, on a machine with a load average of about 105 and before the batches of closes, still closed 22,378 and 30,754 sockets, and violated P5.
At a load average of 40, one of two later runs still closed 1,362 sockets, after a takeover of 1.9 s. It kept P5, and was built with an experimental limit on wakes.

**Costs.** A frame that precedes a postponed epoch message has 2 s instead of 10 s. An idle room that is edited through another gateway can still close late on a starved loop, because this one cannot know of that edit.

**Rejected on paper:** postponing the stores' checkpoints, which take a quarter of their time. A dirty room counts as 2 KiB, so this takeover alone fills 60% of the memory at which a store stops.

## An acknowledgment in a replay

On the fleet, a session's frame waited 7.6 s after a handoff, and closed at the limit of 10 s. The replay had contained the answer to its previous frame.
The gateway read its clock once for the replay's outputs and the end of the handoff, and again for the session's acknowledgment. That was thus later than the handoff, and showed that delivery had resumed.
The simulator's clock stands still within a callback, so no test saw it. A message now has one time, and `TestAcknowledgmentInAReplayLeavesTheNextFrameItsHandoffDeadline` uses a clock that advances.

## A false report after a replay

Seven runs of `overload-2x`'s rooms on two server cores kept P5. With a drain added, seven of thirteen had reports of 2.2 to 3.7 s between the epoch message and an answer.
Three traces of the gateways' handoffs showed nothing for those rooms. **Wrong guesses:** deferred input, and a postponed epoch message.

The sockets had closed in time, and resumed with a replay. The checker began their wait at the resume, 12 µs before the welcome's epoch, and so gave a resent frame 2 s on a stream that had no handoff.
It now restarts the wait at the welcome, as it does after a transfer, and lists resumes in its reports. A wait across any later change of epoch still has 2 s.

The [report in `overload-2x`](unread-input.md#the-committed-build) was not kept. This or the acknowledgment above would explain it if that run moved a room, as seven of eight later runs did.
A third candidate is that gateways count cursors against the input limits, and the checker does not.
