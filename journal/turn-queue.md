# Scheduling a room's gateways by turn time

## Problem

A room had one queue in order of arrival, which four rules reordered: two interleavings, the time slices of a stream's end, and suspensions.
It also had one credit, which counted events and was equal for all gateways. Three simulations showed the result as expected failures:
one gateway's turns of 3 ms, 100 ms or 1.5 s lowered that credit until the cheap editors of another gateway timed out.
An earlier [trial](bugs/fast-senders-close-editors-of-another-gateway.md) of a credit per gateway helped, but failed during a stream's end.

## Design

`internal/host/turnqueue` has a FIFO per gateway, and one for the room's own events. The one with the least turn time runs, and is charged afterwards.

| Part | Why |
|---|---|
| Rounds of 4 ms, with order of arrival inside a round | A room without a standing queue keeps the order that users expect. |
| The executor times each turn | A batch mixes gateways. One batch per gateway would need no clock, but a room with 40 gateways would get batches of one event. That was not built. |
| A batch ends after 25 ms | Its length is predicted from earlier turns. After cheap ones, 64 costly turns ran until the host's next tick. |
| A credit per gateway | Its sample is an event's wait, less the other gateways' turns beyond a fair share. A sample of the plain wait would again throttle the victim of a long turn. |
| A long turn waits for a refill | See below. |
| All ends of streams get one share | A crashed machine ends one stream per gateway loop, which would otherwise outvote the editors. |
| An end with a join behind it gets three shares, for 8 s | With half of the room's time, 5 s of closes outlast the join's 10 s. Four shares would, by calculation, put editors that need half of the room 4.7 s behind, and three 3.8 s. |

**Fair queueing alone is not enough.** A gateway has at most 256 events in flight. Once those have run, it is idle until they commit, so a work-conserving scheduler starts the next long turn.
With turns of 1.5 s, that leaves the gateway 170 events/s by calculation, whatever its share. A long turn therefore waits while a gateway with less turn time has filled its window, as anticipatory disk schedulers do.

The simulator's clock stands still during a batch, so the exclusion of closes from the credit had never run in a cluster simulation. `ReadJobClock` now counts a job's simulated CPU time.

## Results

| Simulation | Before | Now |
|---|---|---|
| 40 editors at 10 edits/s, beside another gateway's turns of 100 ms | They wait over 7 s | At most 0.5 s |
| The same with turns of 1.5 s | Over 7 s | At most 4 s |
| 150 editors beside five senders of 3 ms turns | They close | None closes |

The figures are the tests' limits. An ordinary edit costs a host the same: `small-rooms` with 1,000 rooms at 6,000 edits/s, as two clusters at once on four CPUs of a busy machine,
took 53.2, 50.7 and 52.8 µs before, and 52.6, 51.6 and 52.6 µs after. Events come from a pool of the host, so an edit allocates none.

## The credit of a gateway with cheap and costly events

A tester, a model, found a regression on real processes. Beside one sender of 100 ms turns, 25 editors on the same gateway waited for up to 1.3 s, against 0.7 s with 0.5.0, while the room was idle for 60% of the time.

While a queue stands, a credit is capped at the events that fit in a period. That cap used the duration of the sampled turn, and a queue is always sampled at costly turns.
So the credit fell to one event per period, and the cheap edits left the gateway only as fast as it grew again. The cap now uses the mean of the gateway's recent turns, if that is lower.

| The cap's duration, in one simulation each | 25 editors: median, longest wait (ms) | 100 editors | The room's busy time with 25 |
|---|---|---|---|
| The sampled turn | 510, 1,325 | 505, 1,930 | 45% |
| A moving average with weight 1/16 | 400, 915 | 525, 1,520 | 57% |
| With weight 1/64 | 395, 710 | 305, 1,020 | 61% |
| No cap | 315, 795 | 310, 770 | 76% |
| The mean of two groups of 500 ms of turns | 400, 805 | 310, 705 | 65% |
| **Of 300 ms** | 400, 700 | 310, 910 | 57% |

Without a cap, four editors beside turns of 5 ms waited 310 ms instead of 130 ms. A moving average forgets by count, so cheap turns would weaken the cap for seconds of costly ones.
Groups of 500 ms still did: a sender that changed to turns of 40 ms kept an interval of 9 ms, which `TestCreditDuringAStreamEndFollowsOnlyTheLoadOfSenders` showed. Groups of 200 to 400 ms passed it.

| Real processes on three CPUs, alternately for 4 s | Before | Now |
|---|---|---|
| The same gateway's editors: median (ms) | 421, 501, 408 | 315, 315, 330 |
| Their longest wait (ms) | 1,128, 1,130, 1,236 | 618, 802, 625 |
| The slow sender's turns | 23, 19, 22 | 35, 36, 37 |
| Another gateway's editors: median (ms) | 7, 4, 6 | 15, 7, 11 |

The other gateway's editors meet a running turn more often, because the room is idle less. One turn of 300 ms or more fills a group, so the simulation of 100 editors beside such turns still has waits of 2 s.
`TestSlowTurnsDoNotThrottleTheEditorsOfTheirOwnGateway` is the regression test.

## A FIFO per socket was not built

It would replace recalls, but a socket could then overtake another of its stream. The stored watermark would need a list of exceptions,
and exactly-once delivery, presence versions and repeated queries all assume a stream's order. The three expected failures passed without it, so recalls and `flow.EventLimit` stay.

Two open bugs would need that change, and one would not be helped by it:

- A gateway's joins cannot overtake [the end of its previous stream](bugs/busy-room-blocks-joins-of-a-live-gateway.md).
- Its editors cannot overtake [its own slow closes](bugs/gateway-restart-closes-editors-of-another-gateway.md) within a handoff.
- Hundreds of fast senders [fill a gateway's input limit](bugs/disconnected-backlogs-fill-the-input-limit.md) before a host sees their frames.
