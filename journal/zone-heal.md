# Recovering from a zone's cut on saturated machines

## Problem

When a zone heals, 115,000 of the slice's 366,000 clients reconnect, while the other zones' hosts still run all rooms. On some sets of
machines that closed 16,000 to 24,000 further sockets, which the cut had not affected. Packets are the limit: a machine's tunnel
carries 32,000 to 55,000 per second each way, depending on its processor, and a gateway machine needs 26,000 without any fault.

The goal is to serve 99.9% of the clients within 20 s, while open sockets keep within twice their p99. **It is not met.** The collapse is gone, but the
recovery takes 17 to 21 s, and the p99 rises fivefold or more in its first seconds. [The last runs](#the-last-six-runs) are at the end.

## One silent gateway ended the pacing of busy rooms

After a cut, healthy gateways made 32,000 to 43,000 writes/s per machine instead of 16,000, for the same frames. A room was exempt from its
[host's round](host-pacing.md) while its outbox held over 1 MiB, on the theory that such output fills its packets anyway. But one gateway that acknowledges nothing fills the outbox
in about 10 s. The exemption is deleted. In the test, a gateway then gets at most 10 writes for 90 edits, instead of 90.

**That alone did not prevent the collapse,** as the first row below shows.

## Join permits

Each row is one run of a timetable with only the cut. The first four ran on the same machines, as did the last two, which also have the changes below.
The p99s are those of sockets outside the zone, in ms, and were 70 to 100 before the cut.

| Least permits per loop; target delay | Closes outside the zone | 99.9% served after (s) | p99 in the first 3 to 4 s; afterwards |
|---|---|---|---|
| 16; 100 ms | 16,148 | 24.6 | 3,703; 4,719 to 7,274 |
| 2; 20 ms | 0 | 18.3, and 20.8 in busy rooms | 631; 152 to 203 |
| 1; 10 ms | 0 in the 29 of 36 generators with a result | Over 28 | 487; 145 to 217 |
| Always 1 | No result in time | Over 28 | |
| 3; 20 ms | 12 | 15.2, and 18.7 in busy rooms | 737; 352 to 492 |
| 2; 20 ms | 606 | 23.7 | 418; 266 to 2,195 |

The minimum decides, because the limit hardly leaves it. But two permits would be far too few for a loop that has a machine to itself. The slice has twelve loops
per machine and the full fleet two, so a machine's loops now share 36. With 48, two runs of the whole timetable needed 21.0 and 23.5 s, where 36 had needed 23.7 to 28.2 s.
That was reverted, because the [simulated heal](admission.md) then collapsed.

A join that timed out in the queue was told to return after 1 to 5 s, when the queue was often empty. It now returns after 1 s. That was not measured alone.

## Shedding packets

Neither change was measured alone, and the machines differed between the runs.

- **Presence waits for ten times the links' queueing delay,** up to 400 ms. It is 41% of the links' writes. The recovery took 28.2 s in the run before, and 24.9 s with it.
- **The gateways' pacing was inactive on the fleet.** It measured the queue only if a room needed more than one iteration of the loop, and each gateway has only 28 sockets of a busy room.
  It now also measures while the links queue. In a later run, the slowest machine wrote 13,000 times per second where the fast ones wrote 25,000. It still closed 912 sockets.

## Stores

- **A degraded store delayed the evictions.** It lets other replicas campaign first, even if the cut has left no quorum without it. The view that evicted the zone's hosts then took 1.1 s to commit,
  and 60,155 sockets of the other zones closed. That cause is inferred from the logs. It now campaigns at once in that case. In 48 simulated cuts with a degraded store,
  those with an edit above 0.9 s fell from 7 to 3. None of the seven later cuts on the slice closed such a socket.
- **A capped follower slowed its leaders.** Raft repeats a probe with up to 1 MiB of entries for each answered heartbeat, and each batch of reads causes one. A repeated probe now has no
  entries. A simulated follower received 8.1 MB of copies beside 5.5 MB of new entries, and now none. From 5 s after the cap, the slice's p99 was 1,278 ms before, and 61 to 129 ms in five runs since.
- Wrong guess: that a deposal is slow when the candidate lacks an entry. Letting the follower that refuses it campaign at once changed none of 48 simulations by more than 20 ms.

## Late Close frames

Four runs violated P5 in three to six rooms. The first trace of each was a Close frame after 2.2 to 2.35 s. A cut-off machine closes 24,000 sockets through one interface, but each of its twelve loops
allowed only for its own 2,000, plus 300 ms. Counting a loop as cut off when half of its sockets wait, instead of three quarters, did not help by itself. The slack is now multiplied by the loops
of the machine, which replaces the two constants for contention. None of the four later cuts had a late close as its first violation.

## Runs of the whole timetable

Each column is one run of `timetable-slice.yaml` on different machines, with the changes up to that point. None passed.

| | Pacing and permits | Stores | Presence | Fewer handshakes | Slack, probes, 48 permits | Stronger evidence of stalls |
|---|---|---|---|---|---|---|
| Closes in the plain deploy | 0 | 0 | 0 | 0 | 0 | 0 |
| Under the three caps | 0 | 0 | 0 | 68 | 0 | 21 |
| Outside the zone, in the cut; after it | 62,398; 0 | 0; 9 | 0; 0 | 0; 94 | 0; 0 | 0; 2 |
| In the final read | 9 | 121 | 4 | 0 | 13 | 0 |
| 99.9% served after (s) | 30.9 | 28.2 | 24.9 | 23.7 | 21.0 | 23.5 |
| Rooms that violated P5 | 6 | 3 | 3 | 4 | 1 | 0 |

This timetable is harder than a cut alone. The machine that was capped last is still in quarantine, so only five of nine host machines carry the recovery.

## Fewer packets per rejoin

Counters of link writes on the slice showed what a heal adds: 30,000 notices of closed sockets per second, 7,000 separate `Attached` messages, and 12,000 `Events` messages
that could have shared the packet of their `Attach`. All three now wait for another write. The last two vanished. The notices did not, probably because an open that resumes a session
also closes a socket; that case was added later, and not counted again. Four runs with only a deploy and the cut served the clients after 20.5, 18.8, 19.4 and about 14 s.

In the last of them, a gateway machine that lost 2.3 cores to the hypervisor closed 1,626 sockets. Presence may now wait 4 s instead of 400 ms, and a standing queue raises the
estimate of the gateway's pacing at once. Each cell is one simulated seed, and gives the p99 or the closed sockets.

| Share of the packet rate that a gateway machine needs | Before | The estimate alone | Both |
|---|---|---|---|
| 80% | 381 ms | | 311 ms |
| 65% | 2.7 s | 307 ms | 299 ms |
| 50% | 8.5 s | 918 ms | 582 ms |
| 40% | About 2,000 closes | 4.7 s | 1.4 s |
| 30% | About 1,900 closes | | About 1,800 closes |

Coalescing presence from gateways to hosts gained nothing.

## Three prototypes on the same machines

Each column is one run, and includes the changes to its left. The p99s are those of sockets outside the zone, in ms.

| | Unchanged | Owner hints; a cooldown of permits from 30 ms instead of 100 | The zone's nodes return at once, and get their rooms within 7 s |
|---|---|---|---|
| p99 before the cut | 145 | 207 | 154 |
| p99 in four periods of 4 s after the heal | 901, 199, 291, 532 | 778, 195, 274, 483 | 1,245, 266, 381, 1,311 |
| Rejoins per second in the second and third period | 6,500, 6,750 | 5,900, 5,700 | 6,900, 7,000 |
| Redirects that asked the store, per second | 4,500, 4,200 | 2,300, 1,800 | 2,700, 1,800 |

**Wrong guess: that the joins cause the high p99.** While they run at full rate, it is within about twice its usual value. The two peaks are bursts of connections. In the first, 115,000 old connections
close and as many new ones open, and the network floor's own p99 is 346 to 628 ms. The second was roomd's: after 10 s it refused 8,000 waiting joins per second, and all of them dialed again.

- **Hints were kept.** They save over half of the lookups. A review found that old hints could lead a join through every former owner, so those now serve only a stream's first attach.
- **The early cooldown was dropped.** It cost 13% of the rate, and did not lower the p99.
- **The early return was kept, without the early moves.** The gain came in the second period, before any room had moved: the zone's stores led shards again, and its hosts answered first attaches.
  3,200 moves per second then closed 34 sockets. The hold after the outage of a whole zone is now 2 s.
  That work also found that an eviction counted as a relapse if its commit took longer than a tick, which gave some hosts 80 s instead of 20.

Profiles of a host, a gateway and a store were flat. System calls took 22 to 36% of each.

## When to refuse a join

| Rule | Result on the slice |
|---|---|
| After 10 s, newest first from 5 s | About 55,000 refusals within 8 s |
| After 20 s, newest first from 5 s | 10,000 refusals. The oldest joins waited until the queue was almost empty, and were refused then. |
| After 20 s, newest first from 15 s | 17.2 s in one run. In the next, one slow gateway machine kept its queue while the others were idle: 20.9 s. |
| **After 20 s, or after 10 s if the queue needs over 8 s more; always oldest first** | In the last run, the two slowest machines made 3,700 of the 4,000 refusals outside the zone. |

The last rule also bounds the wait in a lasting overload, so serving the newest first was deleted. The machine's permits rose from 36 to 48, which the cooldown now makes safe in the simulated heal. That was not measured alone.

## Two faults that the final read showed

Most runs evicted hosts or closed a socket at their end. The read of all rooms was blamed for that, wrongly in both cases.

- **All clients disconnect at once,** and closes had no admission. A stream's last lost connection now ends the stream, which needs a permit. In the simulator, 9,000 dropped connections
  evicted two hosts and gave other rooms a p99 of 1,688 ms. They now evict none, at 143 ms.
- **5,000 clients leave one room.** Its host encoded 900,000 notices in one iteration, and sent no heartbeat for over 700 ms. So did the next two owners, which replayed the closes, and 155 sockets closed.
  Streams that lack over 256 outputs are now flushed over several iterations. With 2,400 closes on 60 gateways, the largest iteration writes 0.3 MB instead of 9.9 MB.

Load shedding also pauses during a surge, because one move that overlapped that read took over 2 s. A store no longer balances its leaderships in the 2 s after a peer falls silent:
in one cut, 5,000 acquisitions met a shard that was changing its leader. Neither was measured alone.

## The last six runs

Each row is one run on different machines, with the changes up to that point. The first three used `timetable-slice.yaml`, and the others `timetable-slice-short.yaml`. **None passed.**
No deploy and no bandwidth cap closed a socket, and the slowest edit under a cap took 0.96 to 1.43 s.

| Commit | 99.9% served after (s) | Closes outside the zone, in the cut | Other closes | p99 before the cut; in the first 10 s after the heal; in the next 10 s | Cause of the failure |
|---|---|---|---|---|---|
| 1637640 | 24.6 | 0 | 1 | 128; 811; 360 | Refusals after 10 s; the mass disconnect |
| ed3764d | 20.9 | 0 | 1 | 96; 1,245; 369 | The zone's hosts and stores stayed idle; shedding during the final read |
| 69a1341 | 17.2 | 20 | 0 | 111; 893; 238 | A store machine of the remaining quorum lacked 1.6 cores. One Close frame took 2.203 s, which violated P5. |
| ef532f8 | 20.9 | 0 | 0 | 121; 737; 274 | One slow gateway machine kept its queue |
| dc9cc64 | 18.8 | 36 | 156 | 180; 983; 389 | A store and a host machine lacked 1.7 and 1.5 cores in the cut; the large room's closes |
| 8baa3a4 | 20.2 | 2 | 0 | 150; 926; 377 | Three store machines lacked a core each, and one host machine two |

The causes that name a machine are inferred from its steal time. Only the third run violated a promise.

## What remains

- **Capacity.** After a heal, the host, store and gateway machines of the other zones all use about 3 of their 4 cores, of which the tunnel takes about half. The slowest machine then decides, and the same build varies by several seconds.
- **Takeovers have little margin.** In a cut, 40% of the affected streams pause for over a second, and a deadline can begin 400 ms before the cut. A second slow machine then closes a few idle sockets.
- **The first 4 s after a heal** are bound by TCP's own packets. No change to roomd was found that lowers them.
- Rooms begin to return to the healed zone 10 s after the heal, while clients still rejoin. Whether that helps or harms was not measured.
- Single hosts, and once or twice a whole machine, were still evicted during a recovery. That closed at most one socket.
- A gateway machine with 30% of the packet rate that it needs still closes its sockets.
