# Only durable effects reach the log

## Problem

Cursors doubled the commits of `studio`. A join logged its snapshot up to 128 KiB, on three replicas. The last `roomd.v1`
leave of a room cost seven log writes. Packets set the fleet's latency, and cursors caused half of the writes between nodes.

## Method

`go test ./internal/lab/sim -run '^$' -bench LinkWrites -benchtime 1x -v` counts per second of virtual time, with one seed:
4,500 rooms, 250 edits/s, 1,000 cursors/s and 50 joins and leaves per second, half of the clients with `roomd.v1`. The two shapes
have the traffic per link of the reference fleet and of the full fleet. *Writes* exclude heartbeats and TCP's acknowledgments.
Commands and logged cursors are those of the full fleet's shape. Without cursors, the first two rows have 360 commands.

| Change, each on top of the previous | Commands | Logged cursors | Reference: writes | with affinity | Full: writes | with affinity |
|---|---|---|---|---|---|---|
| Before | 725 | 413 | 8,412 | 5,486 | 9,418 | 6,766 |
| No commit without a durable effect | 366 | 161 | | | 8,160 | 5,623 |
| Unlogged snapshots, and a stream's end in its close commit | 342 | 163 | 7,354 | 4,723 | 7,998 | 5,641 |
| Presence shares a busy link's writes | 339 | 159 | 5,281 | 4,423 | 7,271 | 5,504 |
| Gateways relay the whiteboard's cursors | 331 | 0 | 4,716 | 2,923 | 6,726 | 3,910 |

The goals were a half and a quarter of the first row without affinity; the reference shape reaches 56% and 35%. With affinity,
cursors now cause no write. What remains is about 8 writes per commit: 2 with the gateway, 2 with the store, and 4 of Raft.
The full fleet's links are too quiet to share writes, and each needs 2.5 keepalives per second.

## Handled frames

The gateway treats `HandledSeq` like a watermark, after copying the frames to a replay buffer. Windows, budgets and deadlines
therefore needed no new case. The host bounds that buffer by committing.

The first version failed 3% of the simulator's seeds. A frame of a socket that another gateway's resume had just closed has no
effect, so it was reported as handled before the close had committed, and the gateway acknowledged it. No frame is reported while
a close is uncommitted.

A numbered `roomd.v1` frame always has a durable effect: its count. Acknowledging it early was rejected, because a replay can
give it an effect after the client was told that it had none. The subprotocol has volatile messages instead.

## Presence from a handler

It is still logged in one case: a commit that happens anyway covers its frame, and its gateway has not acknowledged the value.
A crash could otherwise lose the only copy, for good if the value is set once, like a name. Three alternatives were rejected
without being built. Waiting for the acknowledgment adds a round trip to edits. Running the committed frame again shows it to the
handler twice. Holding back the watermark is impossible once an edit of the same stream follows.

Relayed values start at the gateway and never have that problem. Relaying the whiteboard's cursors verbatim would have let a
client forge fields with duplicate keys, hence `JSONPrefix`. The gateway inserts the socket's ID, so that all sockets share one rule.

## Snapshots

A join now logs about 250 bytes at any size. A snapshot up to 128 KiB still travels with the accept, and through planned moves;
only the stored outbox has a marker in its position. Making every snapshot a blob would have added a round trip and three writes.

An open is repeated only if it wrote no shared state, because one that drains a mailbox would lose it. Repeating it under the same
ID was rejected: what the room sent to that socket meanwhile would vanish on a socket that it believes to be open. The cost is that
a plain socket's first frame waits for the open's commit.

## Replies to queries

Reading 180,000 rooms on 102 machines logged 7.7 GB in 10 s, ten times the rate of the edits. Stores held elections, and 676 sockets closed.
A `get` now logs under 256 bytes at any size. Four designs were rejected on paper:

| Design | Defect |
|---|---|
| Every reply is a blob | A host's crash closes the sockets whose replies are in transit. |
| No commit, as for handled frames | A fenced owner could answer from stale state, and a `roomd.v1` frame's count is a write. |
| The gateway repeats the frame, as it repeats an open | It has already resent the socket's later frames, which would overtake it. |
| The next owner lowers the watermark | Sessions would count the frames twice. |

The chosen design commits the frame with a marker for the reply. The next owner runs the resent frame again, uncounted, and replaces the marker
in the same commit. Four counterexamples each added a rule, and are tests in `internal/host/query_test.go`:

- A later edit of the socket commits before the reply is delivered. Its commit must log that reply, or the read would follow the edit.
- A delayed attach reports a reply as missing that the old owner has delivered since. Only an attach that names the new epoch is believed.
- A transfer fences the resent commit of a repeated query, so the source never applies its replacement. The move must carry that, or the target runs the query again.
- A broadcast raises the gateway's acknowledgment past a marker, and the host crashes again. So a stream gets no output until its queries have run.

The last rule first conflicted with the window of the gateway's new link, which admits 16 KiB per 100 ms until it gets an answer. With 400 KB of frames up to the last lost
query, one crash closed the socket (simulator). Logging the replies after every 16 KiB of queries did not help, because the frames before a lost query get no answer either.
A gateway now resends in one batch what an earlier window had admitted, and 800 KB take 75 ms.

## The last leave

It costs the close commit and the release. The close carries the stream's end and empties the stored outbox. Deferring the end to
the commit at hibernation would have cost a third write. A closed session [sets an alarm](bugs/closed-session-stays-resumable.md) for its expiry.

## Not done

Fast keepalives only on links with streams: in both shapes a link has at least a dozen streams on average, even with affinity.

## Throughput

Doubling `studio`'s edits per second on 4 cores was missed. With 2 gateways on loopback, socket writes dominate, not the log.
At 6,000 edits/s, three alternating runs gave gateways 204-221 us per edit on 36ae850, and 272-283 us with relayed cursors
and the other changes since then; p99 was 26-61 against 62-137 ms. The likely cause is that the host used to batch cursors with
edits, whereas each relayed one started its own round of socket writes. Such rounds now [wait under CPU pressure](presence-delay.md).
