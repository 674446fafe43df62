# Waking every room at once

The window of this entry later became part of the [host's work queue](admission.md#one-queue-per-host).

A benchmark with 130,000 hibernated rooms on one host closed exactly 16,250 sockets with a handoff timeout. That is
the share of one of its eight generators, which suggested that the other seven had just disconnected. Each close is an
event that wakes its room, and each waking room holds a coroutine until its load returns.

Closing 104,000 sockets at once reproduced a stall. One run each, on a loaded machine:

| | Goroutines | RSS after 11 s | Links to gateways |
|---|---|---|---|
| No limit | 93,000 | 1.5 GB | All eight lost; the host also detached all streams |
| At most 1,024 busy executors | 1,600 | 0.7 GB | Kept |

The limit costs time: after 11 s, 83,000 rooms had loaded instead of all. Rooms with only close events therefore go
last. A hard limit would let the loads of one unavailable shard block every other room, so 2,000 rooms per second wake
regardless.

## Wakes under the handoff deadline

A client cannot tell a slow first reply of a new owner from a slow handoff, so that reply has 2 s however long ago the room moved.
The generator's final read wakes every room, 128 per loop at a time, and closed 15 to 260 sockets after a deploy. Lowering that to 16
only hid the defect. The mean wait was within the deadline; a few rooms were overtaken again and again, in three queues:

- A batch that resumed after a load had been charged for its constructor, so every new wake preceded it.
- Long scans shared a window round-robin, and small rooms bypassed it. The reads in flight thus became all large ones.
- That window forgot its loads on every tick, in case their shard was down. It therefore admitted 10 MB/s or more, whatever the stores delivered.

Wakes and pages now share one window, in order of the time at which their event is due. The table counts closed sockets in the
simulator, for two seeds, when a host reads `studio` states through a limited link after a drain. Each row includes those above it, except the second.

| Design | 2,000 rooms of up to 16 MiB: 24 MiB/s | 48 MiB/s | 1,000 rooms of up to 3 MiB: 12 MiB/s | 16 MiB/s |
|---|---|---|---|---|
| 1,024 wakes, and scans round-robin | 21, 23 | 8, 7 | 13, 1 | 2, 14 |
| 128 wakes, and a second window for scans, oldest first | 57, 61 | 25, 12 | | |
| One window; a scan loses half of its running time in rank | 3, 5 | 0, 0 | 11, 26 | 2, 11 |
| Work expires only if it is overtaken, or nothing finishes | | | 1, 6 | 0, 0 |

The second row was a wrong guess: ordering the scans is useless while small rooms take their bandwidth.

With constructors of 16 ms beside 20 scans, that design still closed a socket in six of eight seeds. Letting a batch keep its rank at the workers made that five.
Each scan had fallen behind the whole burst of wakes, so the cores and the link were used in turn. With its full rank for one second, no seed
closed one. Eight wakes may always run, so that two such scans do not stop all others; by itself, that changed no count.

The first version of the test had four states of 4 MiB among 500, on 16 MiB/s. It was replaced when it failed, and is now restored. Its link is
fully used, and 128 reads in flight need 1.8 s of it, so no order that treats all frames alike leaves slack.

| Order | Seeds that close a socket |
|---|---|
| As above | 5 of 8 |
| Strictly by arrival, without aging | 8 of 8 |
| Frames of streams that never had a handoff, and so have 10 s, rank a second later | 0 of 50 |

**Limit.** Moved rooms that together take the host more than 2 s to wake, or one state that takes that long to load, still close their senders.
On the fleet, the cause was instead the [logging of replies](durable-effects.md#replies-to-queries).

## Edits beside a mass wake

First pages share a link with the answers to commits. In the simulator, 200 rooms of 100 KiB wake over 16 MiB/s, beside 200 edits/s in other rooms.

| Change, each on top of the previous | p99 of the edits |
|---|---|
| Before | 490 ms |
| A page counts as progress. A wake with two pages had looked stalled, so the window admitted more. | 285 ms |
| 32 wakes instead of 64, which is 2 MiB of first pages | 135 ms |

The last change alone gave 405 ms. Seven of 50 seeds still had 445 ms, because a tick expired wakes that had just started in an idle window. It no longer does.
Beside 1,000 constructors of 16 ms, the p99 is 8 ms throughout.

The window also slows alarms and maintenance when the store is slow, which replaced a tracker of the store's latency.

## Memory after a load

One host served 3,000 `studio` rooms for 10 s, and its clients then left. One run each; RSS in MiB.

| | Start | End of the load | After 10 s | 20 s | 50 s |
|---|---|---|---|---|---|
| 36ae850, which releases memory once | 26 | 1,007 | 641 | 641 | 641 |
| Again whenever the idle time has doubled | 32 | 1,002 | 665 | 71 | 63 |

## Other rooms during a wake of 6,000

The goal is no closed socket, and 100 ms for other rooms. With reads, [earlier runs](admission.md#mass-wakes) had missed it, with both generators on one core.
Here the servers had four cores and the generators two, and the steady rooms' generator had priority. The p99 covers the 8 s from the first waking edit. Each value is one run, and none closed a socket.

| Workload | Build | p99 of other rooms (ms) | In the worst second (ms) |
|---|---|---|---|
| `mass-wake-reads`, stores on tmpfs | 1637640 | 62, 58, 74 | 85, 74, 93 |
| | be9f413 | 62, 50, 65 | 81, 59, 91 |
| The same, stores on a disk | be9f413 | 69 | 100 |
| `mass-wake`, stores on tmpfs | be9f413 | 47, 43, 48 | 61, 48, 59 |

The two builds alternated, and do not differ beyond the noise. The goal is thus met by the conditions of the measurement, and not by a change. With reads, the servers used 3.4 of their four cores,
and the generator that parses the replies was near its limit. Copies are a third of the hosts' profile, and collections a fifth of the gateways'.

**Limit.** In a second run on the disk, the setup was late, so the deploy began with the wake instead of before it. Frames then overlapped handoffs and had 2 s,
and **1,274 sockets closed.** Other rooms had a p99 of 126 ms. A drain did not hold back rooms whose frames waited for a wake; the next section changes that.

## A drain during a mass wake

A frame has 10 s, but 2 s from its acceptance once a handoff overlaps it. In the simulator, 1,500 hibernated rooms on two hosts get 3,000 edits in one second, and their wakes take 3 to 7 s.
One host begins its drain at an offset from the first edit. The table counts closed sockets for one seed, at the offsets -300, 0, 500 and 1,500 ms. Each row includes those above it.

| Change | Loads of 60 KiB over 12 MiB/s | Constructors of 40 ms | The same, with edits of 24 KiB |
|---|---|---|---|
| Before | 150, 242, 219, 204 | 46, 107, 205, 155 | 142, 113, 164, 126 |
| The source does not stop a room whose first event is older than 250 ms | 150, 119, 0, 0 | 46, 124, 47, 0 | 142, 120, 66, 0 |
| Nor one that waits for its wake, however briefly | 125, 0, 0, 0 | 46, 190, 0, 0 | 142, 176, 0, 0 |
| The target admits a hibernated room behind its earlier wakes, instead of at once | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 |

The first guess, that the frames had aged on the source, thus explains only the later offsets. At the earlier ones, the source moved idle rooms at 1,500 per second. Their frames arrived within
the 0.5 s after the handoff, and so had 2 s, which was more than the target could wake. A test had required that such a move never waits for a wake; it now requires the new order.

A drain that begins 600 ms before the first edit has ended before any backlog exists. The target ranked a stream's frames first for 2 s after its move, although only those of the first 0.5 s have the shorter limit.

| Frames rank first for | Loads, two seeds | Constructors |
|---|---|---|
| 2 s | 38, 57 | 3, 7 |
| 1 s | 38, 57 | 3, 7 |
| 750 ms | 38, 57 | 0, 0 |
| **600 ms** | 5, 30 | 0, 0 |

With real processes, `mass-wake-reads` had its deploy at different times before the first edit. Stores were on tmpfs, and each value is one run.

| The deploy begins before the wake by | 4 s | 3 s | 1 s | 0 s |
|---|---|---|---|---|
| Closed sockets before | 817 | 629 | 1,054 | 1,018 |
| With all changes but the 600 ms | | 161 | 0 | 0 |
| With all changes | 0 | 0, 0, 0 | 0 | 0 |
| p99 of other rooms before (ms) | 76 | 71 | 90 | 92 |
| With all changes (ms) | 56 | 69, 76, 74 | 77 | 60 |

The deploy then takes 7.5 to 9.8 s, against about 4.4 s without a wake. In each of the four runs before, the checker also reported a pause of 2.20 to 2.27 s, above its limit. Why those closes were late was not examined.

- A waiting move keeps its admission on the target. That slows the whole drain, which also protects the frames in a gateway's window, of which the source knows nothing. It can delay other hosts' moves to that target by as long as a wake waits.
- A room with an instance delays its stop by at most 500 ms and one batch, because a slow handler's backlog need never end. A degraded host delays nothing.

**Limit.** Nothing tells the source of a frame that still waits in its gateway, so that room can move. No test closed such a socket after these changes.

## Frames that follow a handoff

**Found by** models, in the simulator and with the benchmark.

**Symptom.** Rooms that had moved in the 0.5 s before a mass wake closed their senders with `handoff timeout`, although their owner was alive and confirmed.
With loads and a drain 600 ms before the first edit, four of six seeds closed 5 to 45 sockets.

**Cause.** The 2 s are for frames that a handoff delays. Because a frame can cross the epoch message, the gateway applied them to every frame of the next 0.5 s, which is a guess at the
round trip. Almost all of those frames were sent after the handoff, and waited only for a wake.

**Fix.** A client that gets no epoch message needs no allowance. One that gets it echoes it just before its next frame, and a frame behind the echo has 10 s.
A frame that a handoff does overlap keeps its 2 s, and the checker is unchanged. Waking rooms before they move was rejected, because a drain would then load every hibernated room.

A session's echo is `pe` and the epoch. Earlier gateways take that for a ping, so it needs no negotiation. The Go client, the TypeScript client and the load generator send it at the same point.
The generator's plain sockets, which ask for the epoch message, echo it in a pong. An idle client sends nothing, so it never writes to a connection that the gateway has closed.

| Real processes | Before | After |
|---|---|---|
| Closed plain sockets when 1,000 rooms with a `New` of 20 ms wake just after a drain (one run each) | 57 | 0 |
| Closes of a Go client whose frame of 3 s follows a move by 0.1 s, in three runs | 3 | 0 |

**A failed attempt.** The gateway first sent a WebSocket ping behind the epoch message, which needs no new client. A tester, a model, showed that it breaks
clients on coder/websocket, which stop reading if a pong cannot be written:

- An upload that began before the client had read the ping delayed the pong for 5 s, which closed the connection.
- A client that read late answered after the gateway had closed the connection, and never read the room's close code.

For a while only the generator's plain sockets kept that ping, so most simulations hid the bug. No socket gets it now.

**Cost.** One ping and its answer for each session that sends after a move.

**Limit.** A session without the echo, such as that of a client of 697cb97, keeps the 0.5 s: it closes with 1013, and resumes. Its frame could have crossed the epoch
message, and such a client answers nothing but a WebSocket ping.

**Tests.** `TestSlowWakeJustAfterAMoveClosesNoSocket` in the simulator, those of `internal/gateway/transit_test.go`, `TestLatestEpochMessageIsEchoedOnceBeforeTheNextMessage` and its
TypeScript equivalent, and `TestDrainDuringAMassWakeClosesNoSocket`, which has every class and offset of the tables above.
`TestSessionWithoutEchoesSurvivesASlowWakeJustAfterAMove` shows the limit as an expected failure.

## Wakes that take more than 10 s

**Open.** Wakes that exceed the cluster's capacity for 9.25 s close their senders as any overload does, with or without a move. Servers and generator shared four cores in these runs, one each:

| 7,000 rooms get 14,000 edits in one second | Slowest edit | Closed sockets |
|---|---|---|
| A `New` of 3 ms, after a deploy | 8.1 s | 0 |
| Reads of 120 KiB, after a deploy | | 607, all by the 10 s limit |
| The same without a deploy | 10.4 s, as the generator saw it | 0 |

Large edits reach that limit too early. In the simulator, one host with eight cores wakes 1,500 rooms with a `New` of 40 ms. In the first seconds it answers about 550 edits per second if they have 128 bytes, and 250 if they have 24 KiB.
By reading, the gateway's window takes the 40 ms for queueing, and so holds fewer rooms than the host has cores. The case `larger, slower edits/-600ms` of `TestDrainDuringAMassWakeClosesNoSocket` shows it in four of six seeds,
and is marked as an expected failure. A larger minimum window was not tried, because it would delay the steady rooms of an overload. Hosts could instead report the time of a wake.

## A rare handoff timeout

**Symptom.** The case `larger, slower edits/-300ms` of the same test closed one socket with `handoff timeout` in 2 of 48 seeds.

**Cause.** A trace of the closed socket in seed 1, in milliseconds from the stop of its room:

| Time | Event |
|---|---|
| 0 | The source stops the room, which is awake and has no input. |
| 1 | A frame of 24 KiB reaches the gateway. It overlaps the handoff, and so has 2 s. |
| 5 | The handoff ends. The target's link has its 16 MiB of unanswered bytes, and the stream waits behind 479 whose frames have 10 s. |
| 1,091 | The gateway sends it. The room has hibernated again, and the 600 ms in which the host ranks its frames first are over. |
| 1,905 | The gateway closes the socket. The frame still waits for a wake, which starts at 5,492. |

The broken rule is that a frame with the shorter limit never waits behind frames with the longer one. The gateway's queues did not know of limits, and the host guessed them
from the time of arrival. Seed 16 had the same wait, behind 389 streams. The failure was rare because a frame must arrive in the few milliseconds of a handoff.

**Fix.** The gateway knows each frame's limit. A stream with an unsent frame in a handoff now goes first in both queues of its link: that for the 16 MiB, and that for the window. It exceeds neither, and its bytes count against its share.
Its message has `Events.HasHandoffDeadline`, which restarts the host's 600 ms. The flag is encoded only if it is set.

| Change | Seeds that close a socket |
|---|---|
| Before | 2 of 48 |
| The order in the window, and the flag | 0 of 100 |
| Also the order for the 16 MiB | 0 of 120 |

The second row came from a wrong guess, that the frame had waited for the window. A unit test that passed without that change showed the error: a stream's first batch on a link bypasses the window.
The flag alone had saved those frames, which still lost up to 1.1 s in the gateway. The order in the window stays for a room's second sender.

Letting such frames exceed the limits was rejected without a run, because a takeover would send every waiting frame of a host at once.

**Limit.** An event that is sent in parts is sent first too, but has no flag. It ranks first on the host only if it arrives within the 600 ms.

The case `-600ms` has another cause: its closes are at the 10 s limit, and its drain has ended before the first edit. Seven of seeds 1 to 8 close the same 3 to 139 sockets before and after this fix.
The previous section blames the window by reading. The link's 16 MiB may be the limit there too, which was not examined.

**Tests.** That case, `TestUrgentSendersAreGrantedFirst`, `TestFramesInAHandoffPrecedeTheFramesThatWaitForALink` and `TestFrameWithTheHandoffDeadlineWakesItsRoomFirst`.
