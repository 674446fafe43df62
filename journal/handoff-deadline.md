# From when the handoff deadline runs

**Problem.** The checker allowed any pause up to 13 s, and any frame restarted its count. With 2 s across a change of epoch and
10 s for the age of a frame, 7 of 300 simulator seeds failed, with pauses of 2.1 to 4.1 s. So did each scenario of `sim/pause_test.go`.

| Cause | Change |
|---|---|
| The deadline ran from the last byte on the link. A host that is cut off together with the gateway keeps sending bytes, and so does a slow link. | Hosts confirm their ownership on the gateway's clock, in writes that happen anyway. The deadline runs from the last confirmation. |
| Any commit restarted the stall timeout. | Each event has its own deadline. Only its sender closes, and its unsent frames are dropped. |
| A pause ended with `Attached`, before the socket had received anything. | For a socket, a handoff lasts until the new owner has sent it a frame. |
| A host without its stores was replaced seconds after its edits began to wait. | It says so while the controller can commit, and its waiting events then get 2 s. |
| Any shard's answer confirmed a host, also on the minority side of a partition (1 seed in 3,000). | Only the system shard's does. |
| Any answer of the system shard confirmed a host, also one that had been removed. | The host reads its own entry whenever the system room has changed. That confirms no time after the read. |
| A reply ended the handoff with its blob's marker, although the first chunk could queue for much longer. | The deadline lasts until that chunk. |
| A stall of all stores left hosts unconfirmed, which closed sockets. | Answers from all controllers also confirm a host. |

## Options that were not built

- **Close after 2 s without progress, whatever the cause.** A store stall of 2.1 s would make every client reconnect.
- **Let a link lag by 10 s.** A redirect then waits in the same queue, so a viewer misses a new owner's edits for that long.
  A second link for confirmations would avoid that, at the cost of dials during an overload.

## Costs and a wrong guess

- A link that is 1.8 s behind is treated as broken. One frame that takes that long to transfer closes the link's sockets.
- Only a slow network was expected to cause that. But a gateway short of CPU read 256 KiB per link and iteration, fell behind, and closed
  2,550 of 14,500 sockets (one run). It now reads up to 4 MiB, and holds input back while a link is 360 ms behind.
- A flood's senders now close after 10 s. Accepting less input would hide the same wait in TCP's buffers.

## Saturated stores

While a fleet wrote 4 GiB of state, 32 sockets closed with `handoff timeout` although no host had failed. Two rules can do that:

- A stream's first attach had 2 s, also while a live host waited for the store. It now has them only once attempts have failed.
- A saturated store can be silent for half a second. The host's report of that put all waiting frames under the 2 s, counted from their
  acceptance and also after the store had answered. Only the wait within one outage counts now. A takeover still closes older waits at once.

In the simulator, 600 rooms were filled through stores limited to 3, 4, 5 and 6 MiB/s. Handoff timeouts fell from 298 to none. Closes after 10 s
of stall remain, at 25 against 36. The fleet's logs do not show which rule applied there.

## The checks

The linearizability search gave up in 4 of those 300 seeds, which counted as a pass. Many concurrent writes that nobody read made it
exponential. It now omits those that cannot change the result, and giving up fails the run.

A large snapshot that was a socket's first frame of a new epoch counted as a long handoff, because only its last byte was recorded.
With everything on one core, a snapshot of 230 MiB began after 1.7 s and then took 1.4 s, with at most 18 ms between reads (one run).
Records now have the duration of the transfer and its longest gap. The 2 s apply to the first bytes and to each gap, and the 10 s still to the whole frame.

## Large replies on a congested link

A reference fleet's final read had pauses of up to 2.56 s in three rooms. The simulator reproduces that with 128 replies of 200 KiB on a link of 5 MiB/s.

| The deadline lasts until | The checker's first report |
|---|---|
| The blob's marker | 2.53 s without a frame |
| Its first chunk | 3.77 s with an incomplete frame, because each second chunk waited behind all first ones |
| Its last chunk, with 2 s for each | In 9 of 50 seeds, a close after up to 4 s without a whole frame |
| The same, and its reads go first until the original deadline | None in 50 seeds |

With 20 replies of 1 MiB, the gateway took the congested bulk link for a failed path and replaced it, which closed all 20 sockets. It now repeats those reads.

## Where a handoff ends

Ending it with each socket's first frame from the new owner left every hibernated room of a deploy with 2 s instead of 10 s, even an hour later.
It now ends with the replay. The checker learns that from the epoch message, which plain sockets can request as a pong. A trace file was rejected, because generators check online on other machines.

- Two seconds from a frame's acceptance, whatever the socket receives, was rejected on paper. A planned move would close every sender of a throttled room.
- A frame can cross the epoch message. A tolerance in the checker would exempt whole planned moves, so the gateway keeps the 2 s for 0.5 s more, or [until a pong](mass-wakes.md#frames-that-follow-a-handoff).
- In seeds 9018561 and 9063969, the last owner attached after 1.8 and 1.93 s. All sockets still closed, because it had not also committed a frame. That rule is gone,
  but an attach after 1.93 s would now miss the earlier limit. Both seeds pass, with different executions.
- A stream that was redirected just after attaching to an unused link counted from that link's last confirmation, and closed at once. It now counts from the link's first use.

## Slack for closing

A fixed slack for 19,000 closes would leave too little time for the takeover of one host, so it grows with the sockets that wait.
One loop with 17,900 plain sockets shared its core with a busy process, and its only host was stopped. Clients received the first Close frame after
1.08 s, and the last after 1.999 s (one run). That is 51 us per socket, against the 40 us that the gateway assumes.
A loop that is cut off allows for [all loops of its machine](zone-heal.md#late-close-frames).

## Closing 24,000 sockets through one interface

Four gateways with three loops each held 24,000 plain sockets, ten per room, and all hosts were stopped. One socket in 40 sent a frame within the next second. A relay between two network
namespaces carried 30,000 packets/s each way, with a round trip of 20 ms and a finite queue. All shared five cores, and no client reconnected. Each cell has three alternating runs.

| Queue (packets) | Variant | Gateways' packets (thousands) | Last Close frame (s) | Close frames after 2 s | Senders that waited over 2 s, of about 570 |
|---|---|---|---|---|---|
| 1,000 | Before | 173, 173, 163 | Over 7, over 7, 4.8 | 11,114; 11,366; 9,808 | Over 220, over 239, 159 |
| 1,000 | Cork | 116, 114, 128 | 4.7, 4.9, 6.7 | 6,133; 6,076; 8,756 | 121, 107, 181 |
| 1,000 | Cork and spread | 94, 94, 96 | 3.0, 3.1, 3.1 | 5,200; 5,221; 4,678 | 114, 82, 42 |
| 30,000 | Before | 197, 199, 192 | 3.8, 3.6, 3.6 | 8,454; 10,227; 7,984 | 129, 167, 164 |
| 30,000 | Cork | 141, 143, 149 | 1.6, 3.7, 3.8 | 0; 2,220; 2,477 | 0, 19, 25 |
| 30,000 | Cork and spread | 136, 150, 140 | 4.1, 4.3, 2.9 | 5,204; 9,168; 4,770 | 0, 0, 0 |

- **Cork:** `TCP_CORK` before the Close frame and an immediate shutdown put the frame and the FIN into one packet. Without a limit on packets, one loop delivered
  the last of 17,600 Close frames after 1.57, 1.38 and 1.58 s, against 1.75, 1.53 and 1.65 s before.
- **Spread:** rooms with waiting frames close first, and idle ones follow until 1.7 s. With a long queue, that delays the idle sockets. It was kept, because no frame waits on those.

**The goal of 2 s is not met at this packet rate.** A close still needs two packets, since the gateway's kernel acknowledges the client's Close frame and FIN. That is 1.6 s for 24,000 sockets,
and closing may not begin before 1 s. Each retransmission adds to that. Such an interface therefore suffices for about 13,000 sockets, by calculation.

## The wait for a large reply

The wait for a reply's first chunk counted only from the host's last confirmation before its marker. With a marker after 1.6 s and an eviction then, a test's socket was still open
and silent after 2 s. It now counts from the request, like that of an unanswered frame. If the owner becomes overdue without being removed, a wait that began earlier closes as a stall, again like that frame.
Wrong guess: that this caused the report in the [search with two failing hosts](independent-check.md#fc256ae-no-duplicate-or-dropped-frame-was-found), which remains.

## Explicit states

Zero and the largest instant stood for states in four places: an input's acceptance, a handoff's end, a link's confirmations and a suspension. With types for those,
60 simulator seeds sent the same messages at the same times. A socket still has 288 bytes, and a retained event grew from 120 to 128.

## A stopped gateway

**Problem.** A gateway that resumed after SIGSTOP closed most of its sockets, although no room had moved and most were idle. It had one tick of 10 ms to read its confirmations.
That cannot suffice: they wait behind output, and a host closes a link after 1.2 s of silence, so every stream must attach again. A stream without a link did not even get that tick.

**Fix.** The owner's deadline counts only the time in which the gateway ran, as the checker already did. A gap of at least 1 s between a loop's timers is omitted, except for its first 100 ms.
Only the last four gaps are, so that a loop that hardly runs still closes its sockets. Restarting the deadline at the resume was rejected without a run, because the time before the stop would be lost and the limit exceeded.

One of two gateways was stopped, with 11,500 of 23,000 sockets. 10,000 rooms were idle, and 300 had 1,000 edits/s. Servers and generator shared four cores, and the builds alternated.

| Stop | Closed sockets before | After |
|---|---|---|
| 8 s, three runs | 11,524; 7,668; 5,737 | 0; 0; 0 |
| 10 s, one run | 9,522 | 5 |

**Limits.** The deadlines of frames and downloads still count the stop. That probably explains the last five closes, as frames that were in flight for over 9.25 s.
The gateway must attach all its streams within the rest of the 2 s, and a longer catch-up still closes sockets.

Closes by a deadline had no log record, and their reason did not say which limit had passed. Each now has a label, in a metric and in a record that sums one second.
