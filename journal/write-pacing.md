# Pacing a busy room's writes

## Problem

A gateway began a room's next round as soon as the last one ended. On the reference fleet (27 machines of four cores,
18 gateways, 191,000 sockets), one room of 5,000 sockets at 200 edits/s caused 465,000 writes/s. That filled the machines'
packet capacity, and the other rooms' p50 rose from 15 ms to 0.5-0.9 s. A fixed 500 us per socket gave the busy room a p99 of
190 ms, and 200 us gave the others 65 ms instead of 34-50. Either would ruin loopback, which needs a write every 10 us.

The goal is a p99 of 150 ms in the busy room, and 1.25 times their usual p99 in the others.

## The signal

| Signal | Why not (by reasoning; only the last was built) |
|---|---|
| `tcpi_rtt` | It moves by an eighth per write to that socket, so it lags by eight rounds, and most when rounds are long. |
| A median over clients | Most clients on the Internet delay their acknowledgments, whatever the gateway sends. |
| Retransmissions | They start when the queue is full. |
| Commit latency | A slow store would slow the fan-out. |
| **Are eight consecutive writes all unacknowledged at a deadline?** | Chosen. It takes one round trip, and one prompt client among eight is enough. |

## The rule

One write per queueing delay is TCP Vegas with one packet in the queue, and is fair between rooms without shared state.
It needs a cap, because 2,500 sockets at the shortest measurable delay of 50 us would take 125 ms. So a round takes at most K delays.

Half the reference fleet, with 2,500 sockets in the busy room. Variants took turns for 4 s, three times each. All times are in ms.

| Variant | Others' p99 | Busy p50, p99 |
|---|---|---|
| Fixed rounds of 1 s, as a control | 64 | |
| K = 64 | 91 | 46, 123 |
| K = 128 | 80 | 58, 207 |
| K = 256 | 64 | 66, 283 |
| Fixed rounds of 60 ms | 74 | 45, 82 |
| Fixed rounds of 100 ms, in bursts of about 2, 9 and 30 writes | 76, 64, 74 | 57, 118-121 |

**Pure feedback lost to a constant,** which was not expected. A machine's delay varied between 0.4 and 3 ms within seconds,
equally in its three gateways, and little of that was the busy room's doing. Rounds followed the noise.

Delay below 5 ms can therefore lengthen a round only up to a target, which follows from the latency goal and not from a
machine's capacity. The whole fleet with K = 256, in seven turns of 4 s each:

| Target | Others' p50, p99 | Busy p50, p99 |
|---|---|---|
| Fixed rounds of 1 s, as a control | 13.8, 30.5 | |
| 100 | 17.2, 38.9 | 55, 121 |
| **125** | 16.1, 35.8 | 58, 139 |
| 125, with upward steps twice as large | 16.1, 35.3 | 61, 152 |
| The same, with 28 writes per wake-up instead of 8 | 15.6, 37.9 | 66, 158 |

On these machines, rounds are between 70 and 130 ms for 80% of the time, so the target decides more than the feedback does.
At a hard packet limit the feedback decides. The target costs something there: in the simulator, a small room's p99 beside a busy
one was 2 to 7 ms with pure feedback, and is 2 to 20 ms with a target of 100 ms. Rounds use 80 to 100% of the limit in both.

Against windows with no busy room at all, the others' p99 was 1.15 to 1.36 times higher with a target of 100 ms, and the busy room's
was 112 to 120 ms. With 125 ms the ratio was 1.2 to 1.4, and the busy room had 158 to 166 ms on machines that lacked 10 cores (182 in a deploy). The control above
attributes a factor of 1.17 to the number of writes. The rest is probably the million frames per second themselves, which cross the
tunnels and are parsed on the generators' machines at any pace; that was not measured apart.

## Several busy rooms

K = 256 fitted the reference fleet, where the busy room has 278 sockets per loop. On a larger fleet it has 28, and ten such rooms each took
a write per delay. Rooms that are being delayed now share that rate. With ten rooms of 28 sockets and 2,500 packets/s in the simulator, a
small room's p99 fell from 398 to 33 ms. On the reference fleet, eight rooms of 625 sockets at 200 edits/s each then cost the others no more than one of 5,000.

## The two constants

Variants took turns for 10 s on the reference fleet. Each value is one turn, in ms.

| Variant | Others' p99 | Busy p99 |
|---|---|---|
| Unchanged | 42, 38, 36 | 148, 143, 139 |
| A step stops at the target instead of passing it | 45, 37 | 143, 137 |
| The same, and a probe is late after a quarter of the delay, like K = 1,024 | 37, 36, 39 | 143, 141, 139 |
| Fixed rounds of 125 ms | 42, 39 | 148, 143 |

They do not differ, so on these machines the target decides and K does not. Both constants remain. Jitter that does not fall with the write rate
gives feedback nothing to converge on, so some number has to say how much latency a busy room gives up for the others.

## Without K

02d72f9 deleted K: busy rooms of any size shared one write per delay, less 0.1 ms for the timers' precision, up to the target round. It passed the
tests with packet limits, and equaled K = 256 on the reference fleet, where the room has 278 sockets per loop.

| 5,000 sockets on loopback, p99 (ms) | 200 edits/s | 1,500 edits/s |
|---|---|---|
| K = 256, on another day | 42, 36 | 60, 49 |
| Without K | 45, 35, 37 | 122, 62, 91 |

With 2,500 sockets per loop, 0.15 ms of delay already gives the full target. The probable source is that Linux acknowledges a small segment when the application
reads it, so a busy reader looks like a queue. 13ef0bc made the round proportional to the delay again, and states K as the delay at which the round reaches its
target: 0.5 ms. **That is one constant chosen by measurement.** Four other changes stayed:

- The target is a policy, so it is `--fanout-delay`. At 115 ms the busy room's p99 was 150 and 152 ms; the default is 105.
- A link's queueing delay confirms a standing queue. It replaced a bound of 64 link round trips per round.
- Busy rooms share the eight writes of a wake-up. Ten rooms had made 80.
- An idle room's burst is 64 writes, because with room affinity one loop has all of a room's sockets. This was not measured alone.

## What the other rooms pay for

Variants of 02d72f9 took turns for 10 s on the reference fleet, twice each. ef7d8c9 has them, and 0c4d6f4 reverts it. Times are in ms.

| Variant | Client writes/s | Others' p99 | Floor's p99 | Busy p99 |
|---|---|---|---|---|
| No busy room, before and after | 50,000 | 33, 38 | 28, 31 | |
| Feedback, with a target of 115 | 101,000 | 49, 48 | 42, 42 | 150, 152 |
| One write per wake-up | 107,000 | 50, 49 | 43, 40 | 164, 148 |
| Fixed rounds of 125 | 93,000 | 48, 50 | 47, 44 | 150, 152 |
| Other rooms' cursors wait 50 ms | 103,000 | 49, 40 | 41, 36 | 145, 131 |
| Fixed rounds of 1,000 | 61,000 | 46, 43 | 41, 36 | 811, 795 |

**Wrong guess: that the number of writes decides.** With a fifth of the busy room's writes, two thirds of the increase remain, and the floor, which is measured outside
roomd, rises as much. What remains are the bytes of a million frames per second, in the tunnels and in the generators. No pacing removes those.

## What failed

- **Probing all the time.** An idle network drove the estimate to its minimum, so a room that became busy overflowed the queue first.
  With a simulated round trip of 30 ms it had not recovered after 5 s. Now only a backlog starts a probe, and the estimate begins at the target.
  In a namespace with 10,000 packets/s, 59,148 packets were dropped without pacing, 3,617 in the first version, and 77 to 132 after this change.
- **The links' smoothed round trip** as confirmation of a standing queue. It showed 0.5 ms while a slowly growing queue reached 25 ms.

## Not done

- If a room needs more than the packet limit at the target round, a standing queue remains. In a namespace whose roles all share 10,000 packets/s, so that an edit queues eight times,
  small rooms' p99 was 36, 221 and 299 ms beside 200 cursors/s in a room of 350, 500 and 800 sockets (one run each). f6b3ac2, with its target of 125 ms, had 41, 77 and 483.
- A policer that drops some packets without queueing is noticed only when eight writes in a row are lost.
- A visit counts as one write whatever its size. Large writes are paced only through the delay that they cause.
- On loopback the limit is CPU time, and pacing changes nothing: beside the busy room, small rooms' p99 was 22, 25 and 40 ms before, and 23, 25 and 36 ms after.

[Host pacing](host-pacing.md) continues this, and corrects the estimator for Internet clients.
