# Independent check

A language model that had written none of roomd did this check. It wrote its own client, recorder and checker from
the documents, in Go with gorilla/websocket, and neither read nor used the project's. It read product code only to
diagnose failures. Its tools are not in this repository.

## Promises

| Promise | What the checker requires |
|---|---|
| P1 Durability | A version has one content and epoch for all clients. Each snapshot equals the replayed history. |
| P2 Delivery | Versions have no gap or repeat. A socket's applied edits are a prefix of those sent, each once. |
| P3 Output fencing | Epochs never decrease, on a socket or along a room's versions. |
| P4 Co-ownership | The epochs of children interleave with the root's in version order. Hosts are not visible. |
| P5 Bounded pause | A snapshot has every version that anyone received earlier. A socket with a pending frame is silent for at most 2.5 s, or 12.5 s in scenarios where stores can stall. |
| P6 Stale disks | Nothing is acknowledged without an up-to-date quorum, and P1 holds afterwards. |
| Open sockets | A move, a drain, or one failed host, store or controller closes none. Other failures use retryable codes. |
| `roomd.v1` | Resume is exactly-once, and an acknowledgment follows its output. |
| Closing | An echoed Close confirms all earlier frames. A slow reader gets a gapless prefix and 1013. |
| Operation | SIGTERM exits 0. The cluster recovers by itself. `dev` restarts and stops its nodes, and keeps the data. |
| Interface | Whiteboard frames, close codes, size limits, HTTP statuses and exit codes are as documented. |

## Method

There are 17 scenarios, each on its own `roomd dev` cluster. 44 clients, half plain and half `roomd.v1`, make about
240 edits/s in 16 rooms, with rates proportional to 1/rank. Some close or reset their sockets with frames in flight.

- SIGKILL, SIGTERM and 10 s of SIGSTOP for every role; quick successions and random combinations; all hosts down; all
  processes killed, including `dev`.
- Stores restarted on empty, old and bit-flipped directories, also while the only current store is stopped.
- Moves, drains, decommissioning, hibernation after 50 ms, duplicate node IDs, and a cloned store.
- 5,000 sockets at 200 edits/s during a move and a host crash; slow readers; invalid input.

The checker rejects all 16 doctored records, each under the intended promise. The tutorial, the TypeScript example
and the backup commands were also followed from a clean clone, on other ports.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | **Silent loss of acknowledged writes.** With two emptied disks and a lagging third, `dev` served again, and a room went from version 130 to 54. Stores did not save view 2, so `init` resumed the "unfinished" bootstrap. Two lost disks are outside the failure model, but should need `force-recover`. | Fixed in a580df1 |
| 2 | **Valid edits failed with 1011**, two or three in each of three runs, when hosts were killed 12 times in about 4 s. The crash-loop protection blamed them. | Fixed in 41365a4; none in two runs since |
| 3 | After that change, one stopped host closed 49 sockets in two rooms. After two takeovers a room commits once per event for 2 s, and each planned move restarted that period. | Fixed for moves in 765b455 |
| 4 | The first closes of that run followed a real takeover: the replayed events, one per commit, missed the handoff deadline. This needs two takeovers within a minute, a busy room and slow commits. | Mitigated in 510ffdf by batches of 16; not seen in the last two runs, on a less loaded machine |
| 5 | `dev` exited 2 with `ROOMD_CONTROLLERS` or a configuration file's `controllers`, because its flag of that name is a count. | Fixed in 88119fa |
| 6 | `a` can repeat, and output written under an older epoch can follow `e`. | Documented |
| 7 | A gateway that resumes after 10 s closes some sockets as `overload`, although the room was healthy. | Left; the code is retryable |
| 8 | One pause of 2.56 s after a store resumed, at a load average above 110 on 32 cores. | Not diagnosed; seen in one of five runs |

At 765b455 every promise passed, in one run of 185 s at a load average of 84 to 106, with 131,000 replies and 4.6
million frames. The longest silence was 0.81 s after a single failure, and 0.38 s with 5,000 sockets.

At 3a9260c every promise passed again, in the only run of that commit: 125 s at a load average of 3 to 8, with 108,000
replies and 4.5 million frames. The longest silence was 0.49 s after a single failure, 0.06 s with 5,000 sockets, and
2.00 s in an outage of hosts or stores. The scenario of operator mistakes reached 7.75 s. Finding 7 recurred on 7 sockets.

After a change to evictions, b9c03b8 also passed in one run: 127 s at a load average of 11 to 28, with 102,000 replies and
4.5 million frames. The longest silence was 0.60 s after a single failure, 2.25 s with hibernation under faults, and
7.87 s with operator mistakes. These clusters have too few hosts for an incident, so they do not exercise that change.

At 5da03d0 every promise passed, in its only run: 130 s at a load average of 42 to 50, with 104,000 replies and 4.5
million frames. The longest silence was 0.54 s after a single failure. It was 2.59 s with hibernation under faults and
7.95 s with operator mistakes, whose limit is 12.5 s. Finding 7 recurred on 8 sockets.

## Review of changed tests

A second reviewer, who had written none of these changes, checked that each is as strict as the promises allow.

| Change | Verdict |
|---|---|
| The simulator deducts an owner's stalls from pauses (16ac44a, 2739af4) | Accepted after reading. The first version also deducted real handoffs, and overlaps twice. The second deducts a stall once, and only if output follows without a new attachment. The rest of the wait still has 2 s. |
| The stack overflow test allows 1013 in the crashing room (510ffdf) | Too weak, and tightened. It had lost the peer, and did not assert that a second sender crashes no host. The promise itself is weaker than before: six or seven hosts instead of four, and peers can close. |
| Two session tests keep one owner during expiry (510ffdf, cec8c4a) | Necessary, but nothing then bounded expiry under a new owner. Tests now assert the 11 minutes and the 50 s. |
| The checker accepts a late `leave` (151a90c) | Accepted after reading. No promise limits a leave's delay during an outage. Repeated and missing leaves still fail. |
| The log's bound is 10 checkpoints instead of 4 (ea236e8, 5a5bec8) | Accepted. The margin is still two checkpoints. With unlimited retention the test fails, at 680,000 bytes against 163,840. With the old retention, the test of a briefly stopped follower fails. |
| A benchmark retries the creation of rooms (edb0b77) | Accepted. Only its idempotent setup retries, and it prints the count. |
| Removed fencing is exposed by one-way isolation (44bafec) | Accepted. The test must find a violation, and still requires one of P3. |
| Fewer overdue alarms (fa79572) | Stricter, because the limiter is now the bottleneck. CI keeps the original size. |
| CI runs clusters apart from CPU-bound checks, and cancels seeds after a violation (7f9ffbb, 6f56354, 5234297) | Accepted. No limit or assertion changed. That starvation caused the earlier timeouts is likely, but not proven. |
| A keepalive confirms a stall, and overlapping faults are one stall (7d9ecbd) | Overlaps are accepted. **The keepalive rule is weaker than P5 allows:** a new link's first keepalive precedes `Attached`, so time without an attached owner can be deducted. In 200 seeds, 18 of 121 confirmations by keepalive came from links with no attachment, for stalls of up to 0.88 s. It should require the room's `Attached` on that link. With a 3 s deadline, the old and new checks failed the same three seeds; both runs of 400 seeds timed out before the end. |
| An alarm under an earlier epoch precedes the request (7d9ecbd) | Accepted. A false pass needs a change of owner during the final request. Without `Activate`, the old and new checks fail the same three of 100 seeds. |
| Alarms are scheduled again after a clock step (b99cf95) | Accepted after reading. Steps in either direction count once they total 250 ms. The due time is checked again when a timer fires, and a queued alarm is not queued twice. |

## The pause of 38.2 s

In the [zone failure](zone-failure.md), one socket waited 38.2 s after its last acknowledgment before it closed with 1013.
It was alone in its room, so its cursors had no visible output.

- Edits 164 and 165 were acknowledged 10.3 s apart, although 165 to 167 had been sent at least 6.6 s before the first of
  those acknowledgments. So the connection had recovered, and a retransmission would probably have carried them all.
- Ten cursors lay between 164 and 165, and six between 165 and 166.
- The epoch had gone from 3 to 5. After two takeovers, that build ran one event per commit.
- The hosts' metrics have a million commits above 4 s.

Six cursors at 4.7 s each, followed by the stall timeout, would give 38.2 s. That is an inference: no gateway trace
exists. The timeout restarts whenever a stream commits any event, so **it does not bound the wait of one edit**, and
that is still so. It is a slow owner and not a handoff, so it would not violate P5. The checker's report stands as
unexplained by direct evidence.

## Mistakes of the checker

No limit was changed to correct these.

- It restarted a killed store before the old process had released its port.
- Parsing a million frames per second delayed it by up to 8.6 s, while a separate process measured 166 ms. It now
  parses the large room's frames afterwards.
- It ignored `leave` frames, which it now counts as delivery. One silence of 2.57 s during repeated host kills is
  therefore undecided. df5ab9b later changed the deadline that applied there.
- It omitted the large room's message numbers, and took a repeated `a` for an error.

## Second check: batching, caches and throttling

Another model, which had written none of the code, reviewed the changes from 441f453 to ba66bb1 and added seven scenarios.

- **Partitions.** Each node advertises a TCP proxy that splits writes at random, and holds the traffic of one node, one
  direction, random groups or random links. Another scenario delays two hosts until the controller reports an overload.
- **Upgrades.** Every node goes from 441f453 to the new build, back, and forward again, in random order and under load.
- **Shared snapshots.** Four rooms of 3 MB get 30 concurrent joins each, during edits, moves and host kills. Each edit is
  a function of its room and version, so every byte is verified.
- **A throttled room.** Four of five sockets stop reading, and the room is moved and loses its hosts.

Batching and deferred work need CPU pressure, so scenarios also ran with all servers on two CPUs and 6,000 more edits/s.

| Run | Commit | Size | Violations |
|---|---|---|---|
| All 24 scenarios | ba66bb1 | 216,000 replies, 5.0 million frames, 5,300 joins of the snapshot rooms | 0 |
| 19 scenarios on two CPUs | 15 at 4dd3a00, 4 at ba66bb1 | 4.9 million replies, 11.8 million frames | 0 |
| 4 scenarios under the race detector | ba66bb1 | Disks, upgrades, random faults, snapshots | 0, and no race |
| Both upgrade scenarios from v0.1.0 | ba66bb1 | 23,000 replies | 0 |
| `roomd chaos` on two or three CPUs | 4dd3a00 | 8 seeds of 90 s, in all three profiles | 0 |
| The simulator | ba66bb1 | 1,200 seeds from 900,001 | 0 |

The longest silence was 1.16 s after a single crash or pause, and 1.43 s with one node isolated, except for 2.17 s under the
race detector. It was 9.1 s with operator mistakes, whose limit is 12.5 s. The throttled room took 34 to 39 s for 1,500
edits, a move and three host kills included, which is under half of its nominal 100 events/s.

| | Finding | Outcome |
|---|---|---|
| 9 | **Valid frames failed with 1011** after 53b07c4, if hosts were killed while the store applied markers but no data, as it does below its disk reserve. With 12 kills at random times, 366 of 3,200 simulated rooms failed one, and none at 441f453. | Fixed in 4dd3a00; none fails |
| 10 | A spectator of the load generator kept its join timeout after a failed dial, counted a false close, and dialed again. | Fixed in 84ca893 |
| 11 | The simulator never reused its read buffer, so it could not expose a slice retained by in-place decoding. | It clears the buffer since 48aa9b2. Nothing failed. |
| 12 | Congestion was an absolute round trip, so a distant host would have been throttled forever. Found by reading. | Fixed in c5804f4 |
| 13 | A client that holds most sockets of a room and reads slowly throttles the other clients. | Documented |

| Change to a test, checker or workload | Verdict |
|---|---|
| The test of evictions during slow commits was replaced (53b07c4) | **Weaker.** Its kill in the step of the turn was indeed indistinguishable from a crashing event, but the replacement also dropped the held data commits, which hid finding 9. The old test is back, with the kill 1 ms after the turn. |
| Stalls are deducted per stream (35c8a62) | Stricter. It closes the gap of the keepalive rule above. |
| A disk test runs at half the reserve (d558dd1) | Accepted. Its assertions follow the threshold, and a new test covers the upper half. |
| Gateways with several loops get no clock offset (43b3172) | Accepted. No gateway code reads a loop's wall time. |
| A quiet room may wait 10 ms more under CPU pressure; a small drain takes longer (`turndelay_test.go`, 38802b6) | Accepted as documented changes of behavior. The drain's bounds are now two-sided. |
| A new test waits 3 s instead of 2 for a throttled backlog (4f47029) | Accepted. That is the ramp after throttling, and no socket may close. |
| Known updates bypass the checker's mutex (0acfa4a) | As strict: version, epoch, content and sender are still compared. Frames of one read share a receipt time, so builds are comparable only under one generator. |
| Spectators (c34f3ef, 503ef50) | **Weaker for those sockets**, whose content and pauses are unchecked. Timed deliveries of the fleet's large rooms fall from 10,000 to 1,500 per second, so its p99 is not comparable with earlier runs. |
| The deploy workload's rate and length (52e69bb), and the failure's time in `last-survivor` (2d51c2f) | Accepted if the earlier build runs the same file. `last-survivor` no longer has a failure during the drain. |
| The flood's summary omitted its delivery rate (080b1db) | That hid the cost of throttling. Restored in 870e74e. |
| First rates of the peers' searches (96cea1d, b51e009) | Accepted. The search continues in either direction. |

The checker made two more mistakes. The ports of its clusters overlapped, so seven scenario runs never started; they were
run again. It also rejected a numeric value that its own throttled room had written.

## Third check: workers, relays, restart evidence and deletion

A third model wrote a new recorder and checker from the documents and the whiteboard's source, with nothing from `internal/`.
Its verdicts are model-labelled. Besides P1 to P6, `roomd.v1` and closes, it checks each cursor's origin and order, that a
socket's last cursor arrives, and that each `leave` arrives once. It rejects all 8 corrupted records.

Each of 27 scenarios has 10 nodes and 56 clients, half with `roomd.v1`, in 14 rooms with snapshots of up to 1 MB. They make about
330 edits/s, or 1,200 in floods, while rooms move. Five scenarios at a time share five CPUs. The faults are kills, pauses and deploys of
each role; old and empty disks; two stores that restart beside a lost one, also on old disks; packet loss on chosen links for 6 s or more,
with link TLS and failing relays; slow joins; `isolate`, `delete`, `erase` and `prune`; and upgrades from 36ae850.

The only check of **0ec5333** had 30 runs and took 6 minutes, with 488,000 acknowledgments, 4.7 million frames, 15,500 sockets,
22,000 snapshots and 3,300 moves. The recorder's longest stall was 0.16 s.

| Promise | Verdict |
|---|---|
| P1 to P4, P6, `roomd.v1`, cursors, leaves | No violation |
| P5 | No violation. The longest silence was 0.86 s after one crash or pause, 2.01 s under a partition or a deletion, and 6.98 s without a quorum of stores. One report of 6.84 s was such a stall, which closed as documented when a handoff began; a recorder stall of 0.07 s separated `e` from the close. |
| Open sockets | The checker expected no close, and failed two runs: findings 18 and 19. The documents permit both. |
| Upgrade in the documented order | Only 1012 closes, and 0.11 s of silence. A host that is upgraded too early stays unready and names both versions. |

| | Finding | Outcome |
|---|---|---|
| 14 | **New hosts became ready beside old gateways,** which reset their links. Three runs closed 381 to 678 sockets each. | Refused since bcb301d |
| 15 | A controller that had just become active could still admit such a host, in 2 of 16 runs. | Fixed in 0ec5333. Not seen in 4 runs of 20 controller restarts each, which is too few to prove it. |
| 16 | **After a rollback to 36ae850, 1 and 9 of 14 rooms stayed unavailable,** because it cannot read the new outbox segments. `status` reported no problem. | Not fixed. The changelog rules out that rollback. |
| 17 | **When a store returned from 7 to 10 s of isolation, healthy hosts were evicted and sockets closed,** also at 36ae850. | Fixed. Side by side, 24 returns caused 5 evictions and 4 closes before, and none after. |
| 18 | `delete` can take 5.4 s while a host is stopped, although that host is evicted after 0.5 s. Sockets that join meanwhile close with 1013. | Left |
| 19 | A gateway that was cut off from all hosts needed 1.3 to 1.9 s to relay its links. Four sockets closed with 1013, in two rooms that were moved meanwhile. This was one of three runs over three commits. | Left |
| 20 | During an upgrade, a socket that opened on a new host lost its cursors to the other gateway after its room moved to an old host. Seen once; the cause is inferred. | [Fixed](bugs/relayed-presence-stops-on-a-host-of-0.2.0.md) |

The checker first took finding 17 for a stall of 10 s during the partition, because of the close reason `overload`. The record showed
2 s, after the partition. It also counted an `e` directly before a close as a handoff's end, and now exempts one within 50 ms of the close.
It did not inspect the stores' files after `erase`, and ran no costly handler and no room above 13 clients.

The same 30 runs were repeated at 10fc225, after two further fixes. They had 489,000 acks, and only `delete` beside a stopped
host was flagged again.

## Fourth check: costly handlers, pruning, mass wakes and restarts

A fourth model extended the third checker; its verdicts are model-labelled. Epochs must now also never decrease across a room's
successive sockets. The checker still rejects all 8 corrupted records. The added scenarios are:

- Constructors of 20 ms and edits of 1 ms under deploys, kills and partitions, and one room at 1.6 times its capacity.
- Pruning each second under faults. 120 clients open empty rooms, and edit them at about the time of their pruning.
- 1,500 hibernated rooms of two sockets that all edit within 0.5 s, after a deploy, during one, and after a kill.
- Stores that restart with the controllers, also on old disks; slow nodes; and two overlapping partial partitions, one of 37 s.
- The documented upgrade from 36ae850 with link TLS and pruning, a rollback before the hosts, and the restore of its backup.

At **8bcfb51**, 46 scenarios ran on three CPUs, two or three at a time, with 678,000 acknowledgments, 6.7 million frames and
1,482 pruned sessions. None violated P1 to P6, and only finding 22 closed sockets unexpectedly. Seven scenarios ran at **6f87dc9**,
with only finding 23. The commands of the README and the tutorial also worked there, from a clean clone.

| | Finding | Outcome |
|---|---|---|
| 21 | **With syncs of 150 ms on all stores, a room fell from 100 to 8-20 edits/s, and 17 sockets closed.** Its credit took the commit latency for a queue. 36ae850 closed none. | Fixed in 96c9cd3: no close, and 0.73 s for the room's slowest edit |
| 22 | A mass wake with constructors of 1 ms closed 1,439 sockets while three clusters shared the CPUs. Alone it closed none, with a pause of 1.64 s. | The [limit of mass wakes](mass-wakes.md), now in the guarantees |
| 23 | A move of the overloaded room closed the two sockets of one gateway with `handoff timeout`, although the new owner was serving. | As in 36ae850, and as `TestAttachWithoutProgressDoesNotRestartDeadline` requires: none of that gateway's frames was handled within 2 s. The guarantees now say so. The owner ran the other gateway's backlog first; interleaving the streams was not tried |

The first attempt, at f6f6ad7, ran up to six clusters on three CPUs, and the recorder itself stalled for up to 0.86 s. Nine of its scenarios reported
closes or silences of up to 5.1 s, and one ended with sockets still behind, which counts under P2. All nine passed with spare CPU.
Dismissing them as starvation would have missed finding 21, which first appeared there. Stopping and resuming all stores
or hosts periodically did not reproduce it.

At **2b313ff**, all 47 scenarios ran on 12 CPUs, with 676,000 acknowledgments and 6.6 million frames. P1 to P6 held, as did the upgrade,
the restore and the README's commands. The verdict was still a failure, on the expectation that sockets stay open: finding 23 closed three
in a drain, and `delete` beside a stopped owner closed one that was joining 0.49 s after the command began.

## Fifth check: queries, exhausted disks and disks that were left behind

A fifth model reviewed the changes since f6b3ac2 and added eight scenarios; its verdicts are model-labelled.

- Six send reads and conditional writes during moves, partitions and crashes, including crashes of a host that was just cut off from the gateways. Each request
  must get one reply, in order, that matches its socket's version. A build whose later commits do not log earlier replies fails the one scenario that was tried on it.
- All disks fill for 0.1 to 3 s, also while a store and a host are killed.
- One or two stores run with new shared memory. Their former disks then return with the former memory, and must not serve.

At **1d0e2a2**, all 55 scenarios passed in one run, seven at a time on 12 CPUs of a machine whose load average was 36 to 64 on 32 CPUs.
They had 775,000 acknowledgments, 7.6 million frames and 134,000 checked replies to queries. The longest pause in a handoff was 1.5 s.
The commands of the README and the tutorial worked from a clean clone.

The findings came from reading the code. The scenarios also passed before the fixes.

| | Finding | Outcome |
|---|---|---|
| 24 | **A query ran twice, and got two replies,** if a crash lost its reply and a move's transfer then fenced the resent commit of its repetition. | Fixed in 0fbd308 |
| 25 | One crash closed a socket if 400 KB of unanswered frames preceded a lost reply. | Fixed in 6a54c16 |
| 26 | Backpressure bounds a frame's wait by bytes, not by time. With a scripted host, 8 gateways and ten flooding sockets, a room that slowed from 1,000 to 10 events/s held a quiet socket's frame for 41 s. At a constant rate the longest wait was 3.9 s, where f6b3ac2 had 13 s. | [Idle sockets may exceed the share](flow-control.md#idle-sockets-in-a-flooded-room) |

Without the [revocation of inherited tokens](restart-evidence.md), 2,000 seeds in which two of three or five voters return to old copies in turn lost no write.
With the rule of all controllers removed as well, 42 of 300 failed.

## Sixth check: stalled hosts and the handoff limit

A sixth model wrote a new recorder and checker; its verdicts are model-labelled. It allows 2.1 s for a pause across a change of epoch,
unless the epoch message preceded it, and 10.1 s for any frame. A stopped gateway's sockets are exempt, and only the second limit applies
without a quorum of stores. It rejects all 6 corrupted records.

Each of 14 scenarios has 14 nodes and 120 clients, half with `roomd.v1`, which make about 400 edits/s in 30 moving rooms. The faults are kills,
pauses, deploys, old and empty disks, repeated stops of 0.4 s, and held or capped connections to a host or a store. Two scenarios upgrade
from aa4d36d in the changelog's order, and kill an old or an upgraded host midway.

The only run, at **54334b2**, took 155 s and had 208,000 acknowledgments. P1 to P6 held. The longest handoff paused for 1.90 s. The upgrades
closed sockets only with 1012, and paused for at most 0.43 s. `bench/moves.sh` had no violation and no close in `deploy` and `hot-room-move`.
Two scenarios failed the promise that sockets stay open beside a slow host, and `flood` failed too.

| | Finding | Outcome |
|---|---|---|
| 27 | **A host whose inbound links were capped at 3 to 25 KB/s was evicted only after 1.8 to 5.5 s, and 23 sockets closed** with `handoff timeout`. Its links to stores and controllers had no cap. The machine's load average reached 111, but the recorder stalled for at most 62 ms. | Not diagnosed |
| 28 | **The eviction of a slow host closed 11 sockets** with `lost output`. They were probably still reading their snapshots from it. | Not fixed |
| 29 | **Under `flood`, an open socket got no frame for 14.5 s.** The run had 8 CPUs instead of 32, and its generator stalled. | A fault of the checker. A room's last record deducted only its first client's stall: 1.9 s for a socket whose loop had not read it for 15.4 of 15.9 s. It now has each socket's. On 4 CPUs, 4 of 6 runs failed before, and none of 4 after. |

## Review of restarts, dropped output, backups and migrations

A model that had written none of this code read the changes since aa4d36d to restart evidence, repeated opens, replies, transfers, isolated caches,
backups, full disks, migrations, formats, admission, evictions, deadlines, pacing and elections. Its verdicts are model-labelled. It also wrote the fixes
below, each with a test that failed first.

| Finding | Outcome |
|---|---|
| **After a crash loop, an old disk could have a proof.** Each process that was killed before it had marked its batch put the disk further ahead of its mark. The [model](restart-model.md) writes both in one step. | Fixed in d1b53f4 |
| A ticket that became a stalled shard's probe left its host's other joins parked. | Fixed in 3ea2c03 |
| `keys` and `sockets` printed part of a room that was pruned between two snapshots. | Fixed in e52581a |
| The checker's handoff rule allowed 10 s for an edit from within a handoff, if an older owner's frame followed the epoch message. | Fixed in ab25828 |
| After a failed `Migrate`, the rest of the turn could run `New` and `OnClose` on partly converted data. Nothing of that committed. | Fixed in 83ef8d8 |
| A host of aa4d36d dropped the time bound of postponed closes, so a later `Migrate` missed their sockets. The author of the Yjs changes noticed this. | Fixed in 3ddf302 |

Two random tests came from the review. `TestRandomMigrationFailuresLoseNoEvent` found the fault of 83ef8d8, and then passed 10,000 seeds.
`TestOpenSocketsGetEveryMessageAddressedToThem` passed 200 seeds with queries, and 360 without. It failed 14 of 20 when repeated opens ignored broadcasts,
and 8 of 40 when commits omitted unacknowledged replies.

| Changed test | Verdict |
|---|---|
| The checker's handoff rule | With ab25828, a wait has 10 s only if it began after the epoch message, and no older frame followed that. Every other wait has its former limit. |
| Restarts beside a lost store now expect a wait | Accepted. They follow the deleted proofs, and still assert that nothing is lost. |
| Four removed safeguards moved to directed faults (d812398) | Accepted. Each must still violate its promise. |
| The end of a room deducts each socket's own recorder stall (58fc4d0) | Accepted. It is the deduction that any other record of that socket gets. |
| A loss share of 0.999999 instead of 0.99 (d3a2a26); 40 or 41 ms in a report (5d9e450) | Accepted. Both tests had depended on a random draw that their subject does not control. |

A second model reviewed those fixes and found one more lost write; its verdict is model-labelled. On a slow disk, a store could finish its recovery within its first batch, and then
acknowledge an entry of its predecessor's unmarked batch while another copy of the disk, one batch ahead, still matched the mark. Raft now starts only after
the second batch (`TestCopyHasNoProofAfterAnInheritedEntryWasAcknowledged`).

A third model reviewed those seven fixes and the same areas, and also `ResumeKeepalives`, the reply wait, the Raft probe without entries and 3cced32. Its verdicts are model-labelled.
It found no further fault in restart evidence, output, caches, backups or full disks. A temporary random test restarted one store on copies of its disk, with one shared memory,
slow syncs, and kills before a mark. It lost a write in 4 of 6,000 seeds without 1205c0d, and in none of 100,000 with it.
It found three faults in migrations, and wrote their fixes, which no other model has reviewed.

| Finding | Outcome |
|---|---|
| **If a close woke a room whose `Migrate` deleted a child, the root's `New` and `OnClose` ran on unconverted data.** `Delete` drained every queued close. The turn committed, and that instance handled all later events. | Fixed in 0b809cd. Outside `Migrate` and `New`, `Delete` still drains the queue, because a released program's `OnClose` may need the child. |
| `ListSockets` in `Migrate` missed a socket that closed during the iteration, so `OnClose` got its unconverted attachment. | Fixed in af017ef |
| After a parent's failed `Migrate`, `OnClose` still ran for a child that it had loaded. Nothing of that committed. | Fixed in 1044934, which replaces the flag of 83ef8d8 |

`Migrate` now also deletes children in `TestRandomMigrationFailuresLoseNoEvent`. That shows the first fault at seed 7, found the third at seed 207, and then passed 20,000 seeds.

A fourth model reviewed those three fixes and the rest of migrations. Its verdicts are model-labelled. It found no execution in which a failed `Migrate` raises the schema,
a partial migration commits, or an event commits twice. It found four other faults, each with a test that failed first, and wrote their fixes, which no other model has reviewed.
It also read the controllers' witness, pruning during a backup, `restore --overwrite`, and the sandbox's pool and server. It found no fault there, and wrote no test for them.

| Finding | Fix |
|---|---|
| **If `Migrate` deleted a subtree in which a descendant with a socket could not be migrated, every event of the migrating object failed.** The outer failure hid which close to postpone. | The outer failure names the close of the inner one. |
| **A parent's instance that a child's `Migrate` constructed kept what it had read of the unconverted child.** 0b809cd discarded only the child's. | Every instance that was constructed during a `Migrate` is discarded. |
| `OnClose` was lost if it fitted the turn size alone, but not together with a smaller migration. | The event is kept unless the handler's own effects exceed the limit. |
| A socket that closed after `ListSockets` had yielded it could not be converted, and af017ef did not yield it again. | Its handle stays usable within `Migrate`. |

A fifth model reviewed 257a73b and the rest of migrations. Its verdicts are model-labelled. It wrote `TestMigrationInvariants`, in which `Migrate`, `New` and every handler
delete, abort, load and construct random objects, close sockets, and set alarms and tasks. Functions fail, panic or fill the turn, and hosts report timeouts and full storage.
A model follows the committed broadcasts, and checks five invariants:

1. A failed `Migrate` commits nothing, and only a committed creation or migration raises the schema.
2. No handler sees unmigrated data, attachments or tags of its object, and each object is migrated once.
3. Each close, alarm and task result is handled once, and uses no retry. `Delete` discards a close only if that needed a `Migrate` which failed.
4. Any build whose schema is at least the room's can run the room.
5. A turn fails only if a `Migrate` did, and commits at most `MaxTurnSize`.

The code that it received failed 36 of 200 seeds, under invariants 3 and 5. The same model wrote the [fixes](failed-migrations.md#whose-failure-it-is), which no other model has reviewed.

| Finding | Fix |
|---|---|
| **If a `New` or `OnClose` failed inside `Migrate`, the turn's close or task result was lost, or its alarm used a retry.** That needed a panic, or a caller that ignored the error. Without large turns, 212 of 2,000 seeds failed. | Any failure during a migration is that migration's. |
| **`Delete` discarded the `OnClose` of a healthy child** whose migration crossed the turn size. This was known. | Each `Migrate` has its own limit, and those that fit only separately commit before the event. |
| An event that fitted the turn size only without its migrations failed until another turn had migrated the objects. | The same |
| A handler that exceeded the turn size by itself after a migration was retried once per minute. This was known. | The same: it now fails like any handler. |

The test then passed 10,000 seeds. Its default 200 seeds detect 11 of 12 single-line mutations of the mechanism. The twelfth only makes a faulty descendant block a `Delete`
within `Migrate`, which has a test of its own. The test does not cover handlers that fail outside a migration, or a `Migrate` that deletes its own object.

## Seventh check: large replies, partial partitions and capped links

A seventh model wrote a new recorder, checker and room type, a hash-chained log with a child, from the documents; its verdicts are model-labelled.
It checks P1 to P6, `roomd.v1`, replies, cursors, leaves and closes, and reads each log again after killing every node. It rejects all 17 corrupted records.

Each of 26 scenarios has 13 nodes and 104 clients, half with `roomd.v1`, in 24 moving rooms. They make about 350 edits/s, join, leave, and read replies of up to 315 KB.
That is far below peak load. The faults are those of the sixth check, a stale quorum, a flood, and one-sided partitions. Proxies hold or cap the links,
and six scenarios repeat that with dropped packets and link TLS in network namespaces.

The last run, at **3cced32**, took 226 s and had 157,000 acknowledged edits, 19,000 replies and 1.3 million frames. The recorder stalled for at most 0.19 s.
**23 scenarios passed and 3 failed.** Those closed 5 sockets, each of which awaited a reply of 315 KB from a host that was evicted.

| Promise | Verdict |
|---|---|
| P1 to P4, P6, `roomd.v1`, replies, cursors, leaves | No violation, also in the earlier runs |
| P5 | No violation. The longest handoff paused for 1.91 s, and the longest silence, without a quorum, was 5.41 s. |
| A host or a store leader is killed, stopped or cut off | No close, and at most 0.73 s |
| A partial partition with an indirect path | With dropped packets, no close and at most 1.17 s. **Missed behind proxies:** findings 31 and 32. |
| Upgrade from aa4d36d, with a crash of an old or an upgraded host | Only 1012 closes, and at most 0.26 s |

| | Finding | Outcome |
|---|---|---|
| 27 | A host's inbound links were capped at 3 and 8 KB/s. | Not seen again: no close in 8 runs, and at most 1.38 s |
| 28 | **The eviction of a slow host still closes sockets that await a reply above 128 KiB,** because the reply is read over the same slow link. With 100 KB/s to the gateways, 4 of 7 runs at 3cced32 closed 2 or 3. With 25 KB/s on all links, 2 of 7 closed one. | Not fixed, and the guarantees permit it. Joins now survive. |
| 29 | One run of `flood` at f3105af, on 5 CPUs, had no close and no violation. Its hot room ended with a backlog, and its final state could not be read. | Not seen again |
| 30 | **A host with 25 KB/s each way on all links was evicted after 3.6 to 6.5 s, or never, and 25 to 56 sockets closed,** in 4 of 7 runs. The proxy shares the cap between connections, so heartbeats were delayed by only about 100 ms. | Not seen in 7 runs after dcbe3a9 |
| 31 | **When proxies held a host's bytes to all gateways, 1 to 4 sockets that awaited a large reply closed** with `lost output`, in 5 of 7 runs at 3cced32. The host is evicted at about the time when its links get a relay. | Not fixed. With dropped packets, none of 7 runs closed a socket. |
| 32 | **When proxies held a gateway's bytes to all hosts, one room's edits took 2.37 s,** in 1 of 4 runs, at cb3edfc. The links got their relays after 1.3 to 2.7 s. No socket closed. | Not fixed |

## Not checked

The independent checker does not cover power loss, clock steps, client TLS and tokens, alarms and tasks, HTTP requests
to rooms, session expiry, memory bounds, `force-recover`, or drains of thousands of rooms.

The same 55 scenarios, with the README and the upgrade, passed again in one run at 2d818e6, with 790,682 acknowledgments. The longest handoff took 1.86 s.

## Review of the backoff rule and of repeated queries

A model that had written neither commit reviewed them; its verdicts are model-labelled.

### 729e66b was less strict, and is replaced

It counted a socket as cut off while the client's TCP waited to retransmit, even though the gateway's data was arriving. That state says nothing about the gateway's output. By reading, it excused three real violations of P5:

| Excused until the client's retransmission, which can be 10 s away | Now |
|---|---|
| The gateway sends cursors, but neither another client's update nor a Close frame | The state is an input delay, and updates keep their limits |
| The gateway's kernel had acknowledged the edit, and only a later probe was lost | An input delay begins after the last bytes that are known to be acknowledged |
| One such socket kept its whole route in backoff, which excused a stopped gateway on the other sockets | It is no evidence about the route |

The rules for outages are again those before that commit. A frame that is sent in an input delay counts as sent at its end. The checker's and the monitor's tests have each case.
One gap remains: the kernel is first read after 0.5 s of waiting, so an edit that arrived is still excused if a segment of that half second is in backoff.

A relay between two network namespaces, with a round trip of 20 ms, dropped all packets for 10 s while two hosts drained, and then some at random. There were 4,500 sockets in 900 rooms. Each figure is the rooms that one run reported for P5.

| Edits/s; cursors per edit; loss | 729e66b | Now | The same histories without their input delays |
|---|---|---|---|
| 200; 4; 1% | | 0, 0, 0 | 0, 0, 0 |
| 200; 4; 3% | | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 400; 12; 3% | 3, 8 | 0, 7, 0 | 5, 69, 16 |
| 400; 12; 6% | 6 | 6, 12, 2 | 15, 22, 15 |

**Under lasting loss, both versions report waits that the network has probably caused.** Of 13 reports that were read, six had a client's segment that stayed unacknowledged while the route worked.
In seven, the gateway's data stopped or trickled for 2 to 5 s after the heal, as it would after another lost retransmission. 729e66b would have excused most of those seven. A client cannot tell them from a late gateway, so they stay reported.

### fc256ae: no duplicate or dropped frame was found

| Suspicion | Result of reading |
|---|---|
| A small first reply is written before the same turn's blob arrives, and is then sent again | A host sends whole commits, and the gateway applies a message before it writes |
| A later edit overtakes the repeated query | A repetition waits for the answers to all later frames, and any that is no query ends it |
| An acknowledgment or a close confirms a query whose reply was discarded | Such acknowledgments are removed, and such a close becomes 1013 |
| A session counts the query twice | The repeated frame is volatile |
| An earlier build's output inherits a query's number from a reused message | Decoding clears each element |

In 300 simulations, one or two hosts with limited bandwidth were killed or paused during reads of 150 to 400 KiB, beside edits, cursors and joins. Gateways made 745 repetitions, of 1 to 11 queries each.
None violated P2, and neither did any of 1,000 on the later code. The guarantees now say that a handler can run twice for a lost reply, which it can also do on a host that has only discarded the blob.

**One of those simulations is reported for P5, and is not fixed.** Its socket got the first bytes of a reply after 1.55 s, more after 2.08 s, and `handoff timeout` after 2.6 s. The checker
credits the first bytes only of a frame that completes, so it counts the whole wait. Tracing that run exposed [another defect](handoff-deadline.md#the-wait-for-a-large-reply).

## Review of failed migrations at e93d29c

A model that had not written the code reviewed it against [the contract](../docs/programming.md#changing-the-stored-format); its verdicts are model-labelled.
It found no lost write, half-committed migration, wrongly raised schema or unmigrated attachment. **It found lost events and false statements.**
Each row was shown by a failing test, which is in `migration_close_test.go`. The tests for the last two rows now assert the corrected manual. The review ran no cluster.

| Finding | Outcome |
|---|---|
| **A `Migrate` closes a socket, and that socket's `OnClose` fails.** The call runs after `Migrate` has returned, so it did not count as a failed migration. The migration never committed, and each close, alarm and task result that tried it was consumed. | Fixed. A queued close remembers the migration that caused it. |
| Those calls also counted against the size of the event's handler, so a valid frame failed. | Fixed. Each has its own limit, and the migration commits first if only the sum is too large. |
| A `CloseError` from `Migrate`, or from the handler after it, kept the failure out of the log and replaced 1011. | Fixed |
| **A child whose type was missing from `ChildTypes` lost its closes and alarms,** and its socket failed an ancestor's `Delete`. | Fixed: it counts as a child that cannot be migrated. If the type never returns, each such event costs one commit per minute. |
| `Delete` failed if a child that cannot be migrated had 16 MiB of attachments, because it stored their closes before it discarded them. | Fixed. It no longer stores them. |
| If one `OnClose` needs such a child, all those of the same object are postponed or discarded. The manual named only those that need the child. | The manual is corrected. Blocking single sockets would reach the limit of eight attempts sooner, and then block every object. |
| A postponed `OnClose` can follow the `OnOpen` that resumes its session. The manual promised the opposite order. | The manual is corrected. Keeping the order would scan the stored closes for each resumption. |

By reading only: a postponed close still counts toward the turn size. Closing sockets with over 16 MiB of attachments therefore fails while their child cannot
be migrated. A migration that commits before its event must also fit together with the closes that it stores.

**The substituted test.** `TestCloseIsHandledIfItFitsTheTurnOnlyWithoutAMigration` requires the same single `OnClose` at the same sizes, and without the help of a request.
It had no counterpart of the old assertion about what the first turn commits. It now checks the writes of both turns, with a crash between them.

**`TestMigrationInvariants` asserted less than it claimed.** It did not measure writes, check the data that `New` sees, or reject a second migration from the current schema.
It also passed if the event was dropped after its migrations had committed first. It now checks those, and that a failed migration is reported, and it passes 3,000 seeds.
It fails for each of ten faults that were put into the runtime one at a time. It injects failures only while `Migrate` runs, which is why it missed the first finding.

## Review of failed migrations at 2c611bf

A model that had written neither e93d29c nor 2c611bf reviewed them; its verdicts are model-labelled. It ran no cluster.
It found no lost write, half-committed migration, wrongly raised schema, duplicated event or livelock. **It found two ways to lose an event, and a false statement.**
Each has a test in `migration_postpone_test.go` that failed first. The same model wrote the [fixes](failed-migrations.md#missing-types-and-postponed-closes), which no other model has reviewed.

| Finding | Outcome |
|---|---|
| **A handler or `New` that replaced the error for a child of a missing type, or panicked with it, lost its close or task result, or used its alarm's retries.** Only an error that wrapped the original kept the event. | Fixed |
| If `Migrate` closed a socket whose `OnClose` needed such a child, the migration failed, and with the root's, every event of the room. The manual says that this close is postponed. | Fixed by the same change |
| **A handler that closed 1,024 sockets with attachments of 16 KiB lost its own event while their child could not be migrated.** Storing their closes counted against its size. The last review noted that the turn fails, but not that the event is consumed. | Fixed. The turn still fails, and the event is kept. |

By reading only: `erase` gives `HasDeletedData` the keys of an object that has not been migrated. The manual did not say so, and now does.

**`TestMigrationInvariants`** now also generates a failing or oversized `OnClose` for a socket that a migration closed, handlers that replace an error or panic with it,
`CloseError`, deploys without a child type, and 1,024 sockets with the largest attachment. The code that the review received fails 24 of its 200 default seeds.
The fixed code passes seeds 8,000 to 10,999, and passed 0 to 7,999 before the last assertion was added. The default seeds detect each of six mutations, which undo four fixes of the last review and both of this one.
The test still injects no failure into a handler that has nothing to do with a migration.

Two costs of a broken deploy remain. Neither loses an event.

- Each postponed close tries the migration again. If `Migrate` converts every socket before it fails, the work per minute is quadratic in the number of closed sockets.
  A seed of an earlier version of the test, with 1,024 of them, took 26 s. The test therefore runs no timer while those sockets are blocked.
- A postponed task result keeps the task check running every 2 s. One such result caused 309 turns in 10 minutes, so the last review's "one commit per minute" holds only for closes and alarms.

## Review of owner hints, stream ends, closes and zone holds at be9f413

A model that had written none of these commits reviewed them; its verdicts are model-labelled. **It found eight faults.** None loses an acknowledged write.
Each was shown by a failing test and is fixed. The simulator passed 600 new seeds before the fixes and 1,000 after them, so its random faults reach none of these. The review ran no real cluster.

| Commit | Fault | Fix |
|---|---|---|
| 4438459 | **Frames that had run without a commit were lost** if their connection was lost and their owner then failed. A host ignores the frames of a stream that is ending, so `OnClose` ran without them. | Such a socket sends its close event again. That event needs no permit. |
| 4438459 | A relayed value that the gateway had not yet sent was dropped, so the departure was derived from an older value, or skipped. | The same |
| b36d318 | **A join visited every host that had owned the room in the last minute.** After 23 moves among 24 hosts, it closed with 1013 after 1.9 s. | A hint older than 2 s serves only a stream with epoch 0. That join takes 6 ms. |
| b36d318 | A hint sent new streams to a degraded host that had handed over the room, and that their gateway could not reach. | Such a hint names only a host in service. |
| 69a1341 | A zone's outage also shortened the hold of a host that had been degraded for a fault of its own. | Only a hold that is less than 5 s old is shortened. |
| 69a1341 | The part of a hold that was cut counted as healthy time, so a shortage released a host after 1 s instead of 5 s. | Healthy time counts from the shortened hold. |
| 69a1341 | After an eviction that never committed, the tracker kept the host as degraded. Its next eviction then had no hold. | That state ends with its hold. |
| 12b82ff | The checker was less strict than at b084394. An edit that had arrived up to 0.75 s before an outage was excused until the client's next retransmission. | An input delay begins no earlier than one round trip before the last acknowledgment. |

**The checker still has a smaller gap.** If the gateway's data is arriving at a wait's first check, the age of the last acknowledgment says nothing. An edit that arrived is then excused while a later segment
of that half second is in backoff, provided that the route has recently failed. Closing the gap needs each frame's offset in the TCP stream. The fix was not measured under packet loss, and has had no second review.

No fault was found in 2f95d0b, f305a9a or 3ca4c91. The other suspicions were checked by reading:

| Suspicion | Result |
|---|---|
| A hint's epoch is too high after a deletion, pruning, restore or import | Each of those keeps a room's epoch rising within a cluster |
| Hints form a loop | Each redirect raises the stream's epoch, so no hint applies twice |
| A rejoin overtakes the end that waits, or the close runs twice | The new stream's attach queues the end ahead of its open. If its clients leave first, its own end covers the earlier stream. |
| A host of aa4d36d treats the end differently | Its code for an ending attach is the same |
| The outbox grows while the end waits | Its limit applies, and only that stream loses output |
| A corked connection stays open | The Close frame is always the last output, and the visit that drains it closes the connection |
| The spread of idle closes exceeds the deadline | The limit is below 1.9 s, and a stream that gets an event has the shorter limit at once |

Three effects remain:

- **A forced recovery can lower a room's epoch below that of a stream,** which is older than the hints. Each attach of that stream then fences the room and raises its epoch by one, until the store has caught up.
  That is brief after a few lost moves, but a lost restore leaves a gap of 1,000,000. With such a stream and retries every 20 ms, a host's test detached another gateway 314 times in 10 s.
  By reading, a gateway retries the stream's end until it restarts, and a hint can give the lost epoch to new streams for a minute. Ending such a stream would let clients see an epoch decrease, and could leave its sockets open in the room.
  This has since been [fixed](replica-recovery.md#epochs-that-a-forced-recovery-loses).
- By reading, a large frame for the lost socket stays in its host's memory for 30 s if it is sent while the end waits, because the gateway no longer releases it.
- By reading, a session that resumes through another gateway while the end waits gives `OnClose` the code 1013 instead of 1006. That race existed before, but lasted one round trip.

## Review of failed migrations at 121c0d9

A model that had not written this code reviewed it; its verdicts are model-labelled. It ran no cluster.
It found no lost write, half-committed migration, wrongly raised schema, duplicated event, unmigrated data or livelock. **It found three ways to lose an event.**
Each has a test in `migration_postpone_test.go` that failed first. The same model wrote the [fixes](failed-migrations.md#timeouts-after-a-childs-error-and-departures), which no other model has reviewed.

| Finding | Outcome |
|---|---|
| **A failed migration lost the frame of `Type.Departure`,** so the other clients kept the presence of a closed socket. The manual named only a move and a crash. | Fixed. A departure no longer loads its object. It is still skipped if the object's type is missing, which the manual now says. |
| **A handler that timed out or ended its process after the error of `GetChild` lost its close or task result, or used its alarm's retries.** That held for a failed `Migrate` and for a missing type. | Fixed. The test supplies the host's reports of the timeouts; no handler really hangs. |
| A handler that got the error for a missing type, exceeded the turn size and returned nil lost its event likewise. The manual says "fails in any way". | Fixed |

The comment of `Type.Departure` said that it runs after `OnClose`, which is false for a postponed close. It is corrected.

By reading only: the end of a stream closes one socket per turn, and keeps its failed types for all of those turns. After one timeout, that type's `Migrate`
therefore counts as failed for the stream's remaining sockets too. That saves a timeout per socket, and is unchanged.

`TestMigrationInvariants` generates none of the three situations. It passes seeds 50,000 to 50,199 before the fixes, and 50,000 to 51,999 after them.

## Review of failed migrations at 355c496, and of the checker at 1001562

A model that had not written this code reviewed it; its verdicts are model-labelled. It ran no cluster.
It found no lost write, half-committed migration, wrongly raised schema, duplicated event, unmigrated data or livelock. **It found a false statement and one way to lose an event.**
Each has a test in `migration_postpone_test.go` that fails at 355c496. The same model wrote the fixes, which no other model has reviewed.

| Finding | Outcome |
|---|---|
| **A child that cannot be migrated still failed its ancestor's `Delete`,** if its `Migrate` failed only when it [committed ahead of that event](failed-migrations.md#a-migration-that-fails-only-ahead-of-its-event). The test has two migrations of 9 MiB, one of which also converts 512 attachments of 16 KiB. | Fixed |
| A handler that got the error for a missing type, then ignored the failure of another object's `New` and returned nil, lost its close or task result, or used its alarm's retries. 355c496 covered only an ignored turn size. | Fixed for every failure of the turn |

**The first fix needed a change to the oracle of `TestMigrationInvariants`, which no other model has checked.** With that fix, seed 70,780 reported a discarded close.
Its `OnClose` had loaded a child whose `Migrate` then failed ahead of the event, so the manual and the test's third invariant permit that. The oracle knew only the calls that
were running at a failure. It now also counts those that loaded the object earlier in the same turn. No seed, limit or generated operation changed.
355c496 passes seeds 70,000 to 71,999 with the old oracle, and the fixed code passes 70,000 to 77,999 with the new one.

**1001562 excuses no send that its parent did not excuse.** It changes only the monitor, where it can only raise `ackedSendTime`. That moves the start of an input delay later,
and changes neither its end, the probes nor a path's downtime. A frame therefore becomes due at the same time or earlier.

By reading only, one indirect effect can be more lenient. `checkPause` resets `backlogStall` according to the oldest due frame. If that is now a request that is no longer excused,
a stall of the recorder during that request's wait can also be deducted from a later `long-lag` wait. A history without input delays has always been treated that way. It is unchanged.

## Review of lost epochs, delayed moves, bulk output and early refusals

This covers fdd5089, 8f584f1, 8baa3a4 and dc9cc64. A model that had not written them reviewed them; its verdicts are model-labelled. It ran no cluster.
It found no lost write, and no way to skip epochs unless the store has lost state. **It found six faults of liveness, and a weakened test.**
Each fault has a test that failed first, and all times are virtual. The same model wrote the fixes, which no other model has reviewed.

| Commit | Finding | Fix |
|---|---|---|
| 8baa3a4 | **On a saturated link, a stream that lacked over 256 outputs starved.** It got none of 512 in 3 s, and all without the bulk queue. After each drain it went to the bulk queue, while the other rooms congested the link again. | A stream that has waited for its link skips the bulk queue. That link's threshold of 1 MiB bounds the work. |
| 8f584f1 | **Hung constructors on the target failed a drain.** With 224 of them, one hibernated room was not admitted within the shutdown timeout of 25 s. | Such a move ranks first after 10 s |
| 8f584f1 | **The source checked its 10 s timeout and its degraded state only at the room's turn boundaries,** which a wake that cannot start never reaches. With 224 hung constructors, a drain took 35.7 s, against 5.1 s before that commit. | Each tick checks too. The drain takes 10.2 s. |
| dc9cc64 | **When a host answered again after a stall of 11 to 15 s, the gateway refused 840 to 875 of 1,000 waiting joins,** although it could serve all in 2 s. It divided the unparked requests by the rate of the stall. | Only a backlog that preceded the rate's period counts. None is refused. |
| fdd5089 | If the attach's gateway ended during the skip, nobody acquired the room again, so the revoked streams' close handlers did not run | The host always activates the room again |
| fdd5089 | A host that inspected the unowned room waited at least 200 ms for the view that marks a restore, which never exists | An unowned room needs no view |

`TestMovesOfHibernatedRoomsWaitOnlyForEarlierWakes` was less strict than the test that it replaced: it no longer required that a move with instances waits for wakes.
The package's other tests passed with such moves at the priority Control. `TestMovesWithInstancesWaitForLaterWakes` now fails for that change.

With temporary probes in `skipLostEpochs` and `hasLostHistory`, neither triggered in seeds 91,000 to 91,149 of `TestSeeds`, or in the seeds that had found bugs.
Transfers, retried acquisitions, hints, pruning, restores, their undo, full disks and the code of aa4d36d were checked by reading only.

By reading, and unchanged:

- If the host crashes after it has raised the epoch, and no gateway attaches again, the room stays unowned and its close handlers wait for its next use. Meanwhile a store of an earlier release omits it from a backup
  as being restored, and `restore` of an earlier release replaces it even without `--overwrite`.
- A forced recovery makes the store reuse epochs, and a commit names no owner. A delayed commit of a lost owner could therefore take the sequence number of the commit that revokes the streams.
- A room that wakes during its move was admitted as hibernated, so its construction does not count against the target's limit for moves with instances.
- Presence can overtake outputs that wait in the bulk queue, as it can overtake uncommitted ones.

## Review of failed migrations at 7240184

A model that had not written this code reviewed it; its verdicts are model-labelled. It ran no cluster.
It found no lost write, half-committed migration, wrongly raised schema, lost or duplicated event, or unmigrated data. **It found one fault, which made an event fail without end and two statements false.**
Its tests are in `migration_ahead_test.go`, and failed first. The same model wrote the [fix](failed-migrations.md#a-migration-that-does-not-fit-with-its-stored-closes), which no other model has reviewed.

| Finding | Outcome |
|---|---|
| **A migration that committed ahead of its event failed that event if it did not fit together with the closes that it stored.** An alarm was tried once per minute and never ran, and an ancestor's `Delete` answered 500. The manual says that the event runs again, and that the ancestor can still call `Delete`. An earlier review noted this limit by reading, but the manual did not state it. | Fixed. The `OnClose` calls run in that turn. If they do not fit either, the migration has failed, which the manual now says. |

By reading, the retry loop of 7240184 ends: each attempt blocks another object or halves the migrations. Its change to `callAndTrackMissingType` keeps only events that the manual says are kept.

**The oracle of `TestMigrationInvariants` accepted more than the manual permits.** The idea of `loadingCalls` is sound, because an `OnClose` that loaded a child needs it.
But the oracle excused the closes of every object with a function among the causing calls, including the `OnRequest`, `OnFrame` or `OnAlarm` that had only called `Delete`.
That rule is older than 7240184, which extended it to repeated migrations. The oracle now counts only `OnClose`, `New` and `Migrate`. No seed, limit or generated operation changed.
With it, the received code passes seeds 0 to 1,199 and 70,700 to 71,099. The fixed code passes 70,000 to 71,499 and 90,000 to 94,499.

Two weaknesses of that test remain.

- By reading, it still excuses the closes of an object whose `OnClose`, `New` or `Migrate` only called the `Delete` that met the failure. It also counts eight failures, where the manual counts eight objects.
- A mutation that blocks the root's closes together with any other object's was detected by neither oracle before a timeout of 100 s. The stricter rule has therefore not been shown to detect more. `TestDeleteSucceedsWhileAChildCannotBeMigrated` does detect that mutation.

## Review of the change index and continuous backups at a0af5c7

A model that had not written this code reviewed it; its verdicts are model-labelled. It found no harm to clusters that do not use the feature, no change that the feed misses,
no restored state that is newer than its time, uncommitted or partial, and no deletion of needed data. **It found two faults, both with rooms whose restore has not finished.**
Their tests are in `internal/store/backup/continuous_test.go`, and failed first. The same model wrote the fixes, which no other model has reviewed.

| Finding | Outcome |
|---|---|
| **A pause of the backup was no gap if the shard's only changed rooms were being restored when it resumed.** The increment omits such rooms, so it was empty. `--at` then accepted a time in the pause, and returned a state of any age. | Fixed. An omitted room counts as a change. |
| **A base omitted such rooms without a message**, where a backup to a file names them. | The backup now names them. `check-backup` and `restore` still do not, because the manifest does not list them. |

A room whose restore is interrupted also keeps its version of the last snapshot, without the edits between that and the start of the restore. It gets them when the restore is aborted. The manual now says what the backup has meanwhile.

One run each with aa4d36d and 36ae850 used 3 stores, 4 shards and up to 150 rooms. The other nodes stayed on the earlier release. Each store was killed to change its release.

| Step | Result in both runs |
|---|---|
| Upgrade one store at a time, with load after the first, and one store from an empty directory | The backups before and after the other two upgrades have the same numbers of rooms and bytes. Both releases read them. |
| Roll all stores back, two from an empty directory | The same |
| Add load, and upgrade again, one store from an empty directory | The same. A cursor from before the rollback is reported as expired. |
| Restore the earlier release's backup file | All 30 rooms are restored. |
| Stop a leader with SIGSTOP for 20 s, under load and a continuous backup | No gap. The directory has the same numbers of rooms and bytes as a later backup to a file. |

The runs compared counts, not values. Forced recovery, pruning, expiry and `erase` were only read.

By reading, expiry trusts the clock of the backup's machine. A step forward by more than the retention expires every state but the latest.

## Review of failed migrations at 771ffc0

A model that had not written this code reviewed it; its verdicts are model-labelled. It ran no cluster.
It found no lost write, half-committed migration, wrongly raised schema, duplicated event or unmigrated data. **It found one fault, which made an event fail without end, and one limit that the manual omitted.**
Both need a `Migrate` that exceeds `MaxTurnSize` together with the sockets that it closes, and a second large migration. Their tests are in `migration_ahead_test.go`.
The same model wrote the [fix](failed-migrations.md#close-handlers-that-need-another-migration), which no other model has reviewed.

| Finding | Outcome |
|---|---|
| **A migration failed if its `OnClose` calls fitted in its turn, but loaded a sibling whose migration did not.** An alarm was tried once per minute and never ran, and a request that loaded the object to delete it answered 500. The manual says that some migrations commit first, and that the migration fails only if the calls do not fit. | Fixed. Two tests failed first. |
| The same happens if the calls load a descendant, which cannot be migrated first. | Unchanged, and now in the manual. Its test also passes at 771ffc0, and shows that an ancestor's `Delete` succeeds. |

By reading, every failure of the second transaction of 771ffc0 is attributed to a migration, apart from full storage and a failed load, so it consumes no close, alarm or task result.

**`TestMigrationInvariants` does not check that transaction or this fix.** The fixed code passes seeds 120,000 to 121,499. By their coverage profile, those seeds try to commit migrations ahead
of an event 431 times, and never reach the second transaction. Only the tests in `migration_ahead_test.go` were written for it.

## Review of failed migrations at 085aaf2

A model that had not written this code reviewed it; its verdicts are model-labelled. It ran no cluster.
It found no lost write, half-committed migration, wrongly raised schema, duplicated event or unmigrated data. **It found one fault with two cases, which made an event fail without end and a statement false.**
The manual says that the migrations which a migration's `OnClose` calls need do not count if they can commit first. In both cases one could, but was never tried, so an alarm was tried once per minute and never ran.
Both need a migration that exceeds `MaxTurnSize` with its stored closes, and a second large migration. They are the cases of `TestAlarmRunsIfOnlySomeMigrationsOfItsClosesCanCommitFirst`, and failed first.
The same model wrote the [fix](failed-migrations.md#which-of-those-migrations-can-commit-first), which no other model has reviewed.

| Finding | Outcome |
|---|---|
| **A migration that could not commit first kept every later one from being tried.** The calls loaded a sibling whose small `Migrate` loads their own object, and then a sibling with a migration of 9 MiB. | Fixed |
| **A migration was tried only together with that of its parent,** if the first `Migrate` had loaded that parent. Each wrote 9 MiB. | Fixed |

By reading, the repetition ends: each such turn commits at least one migration, and each other attempt blocks another object or halves a list. The failure of an attempt at those
other migrations is never returned unless storage is full or a load failed, so it blocks no further closes and consumes no event.

## Final check of 0.6.0

Models that had not written the features made these checks, with their own programs; the verdicts are model-labelled.

**Promises.** One listed 31 promises, including those of transfers, replays, new tokens, messages, copies, reverted schemas and tasks. It recorded Go, TypeScript and plain clients through deploys, rollouts, kills, pauses,
partitions, and empty or old disks. A run has about 120,000 writes on 100 sockets, and 150 faults and restarts. Its checker noticed a planted violation of each promise, and four safeguards that were removed from roomd.
It did not cover power losses, full or corrupt disks, clock steps, TLS, Yjs or browsers.

| Finding | Outcome |
|---|---|
| With compression, Node's built-in WebSocket lost the last messages and the close code | Gateways decline compression for its user agents |
| A token that was refreshed during a transfer was lost, in both clients | They repeat it |
| A socket outlived its token by the wait of its join | Fixed |
| A transfer's epoch event preceded output that an earlier owner had committed | The manual was first narrowed. Then the welcome got the epoch of its rebind, and the check became strict again. |
| **At 82390cb7, `OnToken` got a request without its path and query,** so no ancestor would have authorized a child's new claims | The socket had joined in the 0.25 s in which the view had no host, and so no settings. Fixed in d569b2a8. |

Two runs had passed before the one that found the last. It showed only as one `OnClose` too many, because the test's room kept a flag from the query in its attachment. At d569b2a8, all 31 held, with that seed and with a new one.
Another model confirmed the fix on real processes. It found that a provider's reconnect restores the access of a token in its URL, which the manual now says.

**Earlier testers' scripts.** At 82390cb7, 131 of 132 passed, five of them as copies that follow documented changes. The other shows an [open, intermittent bug](bugs/aborted-rollout-keeps-rooms-on-a-hanging-canary.md), and had passed on two earlier commits.

**Upgrades.** A loaded cluster of 0.5.0 was upgraded with three host crashes, and stayed under load until format 6. Its 110,220 edits were stored once and in order, and only the gateways' restarts closed sockets.
A rollback held too, and the data directories, backups and cursors of all four releases opened whole. These were repeated at 82390cb7, with a shorter delay of the format.

**Changed tests.** Reviewers found three changes that were less strict. The checker's excuse for a starved generator could hide one slow gateway, and is now capped at the third slowest route.
Two simulations had been pooled or given more capacity after a failure. Their failing cases are now expected failures.
