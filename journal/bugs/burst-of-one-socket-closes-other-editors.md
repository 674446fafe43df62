# One socket's burst closed the room's other editors

**Found by.** Independent testers, which were models, on real processes. Two later finds bypassed the first fix.

**Symptom.** One socket sent 400 frames of 45 ms, and the editors on every gateway closed with 1013. After the first fix, that still happened if cheap frames
came first or if turns took over 1 s. If the sender disconnected, the editors of its gateway waited 9 s.

**Cause.** A sent event could be neither overtaken nor withdrawn, and the host ran all gateways' events in order of arrival. A disconnect put the sender's whole backlog
into the gateway's queue, outside the round-robin.

**First fix.** `flow.EventLimit` starts a stream at 8 events in flight and grows with answers. It stays, but it guesses costs from earlier events.

**Fix.** Both ends react to actual waits. A gateway whose event has waited 200 ms behind another sender's excess sends a `Recall`. The host returns what it has not begun,
and the gateway sorts its queue round-robin. A host with a standing queue interleaves its gateways. At both ends the sender of the last turn goes last, because equal numbers
of turns would give a sender of long turns nearly all of the time.

Renumbering is safe only if no other copy of an event can run. Events of an attempt that got no `Attached` therefore keep their numbers.

A fixed limit per socket was rejected without a trial: it would bound one socket's throughput by the commit time, and eight long turns would still be too many.

| Beside 400 frames of 45 ms, one run each on real processes | Before | Longest wait now |
|---|---|---|
| After 300 cheap frames | All 4 editors close | 0.43 s |
| The sender disconnects | 9 s | 0.60 s |
| 100 editors at 10 edits/s on its gateway, with slow commits | All close | 2.4 s |
| 40 frames of 2 s instead, beside 22 editors | Not run | 6.4 s |

**Cost.** A recall stops its stream's sending for one round trip and the running turn, at most once per 200 ms, and the recalled events are sent twice. Throughput was not measured.
Frames of different sockets can run in another order than they arrived. With an earlier host, only unsent events are reordered.

**Third fix.** The credit and the event limit counted events, and all gateways of a room got the same credit. While one gateway's slow turns kept a queue standing,
each other gateway could send only tens of events per second, or about eight per turn if turns took over a second. On real processes, turns of 100 ms on one gateway closed
all 40 editors of another, at 10 edits/s each: in one run with a burst of 400, and in one with three senders of one frame at a time. A tester saw such closes before the recalls too.
The host now [schedules gateways by turn time](../turn-queue.md), with a credit for each. That replaced its interleaving.

The [backlogs of several disconnected senders](disconnected-backlogs-fill-the-input-limit.md) needed another fix.

**Tests.** `TestBurstDoesNotStarveOtherEditors`, `TestSlowOpensThroughManyGatewaysCloseNoEditor` and the other tests of `internal/lab/sim/burst_test.go`.
`TestLongTurnsDoNotStarveManyEditorsOfAnotherGateway` and `TestSlowTurnsDoNotLimitTheCreditOfAnotherGateway` cover the third fix.
