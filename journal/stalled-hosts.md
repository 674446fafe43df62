# Replacing a stalling host as fast as a dead one

## Problem

On aa4d36d, a host that stopped closed no socket, but a host machine with 60% of the bandwidth that it needed closed 10,001 and 26,798
on the slice. Its heartbeats still arrived, so it kept its rooms for about 10 s, while 180 gateways tested and redialed their links to it.

`TestSaturatedHostMachineIsReplacedWithoutAClose` reproduces that in five seconds, with 180 gateways and two hosts per machine.

## Decision

Gateways report the hosts whose last confirmation is 700 ms old. A host is **stalled** if gateways on three machines report it, and it
shows any sign of its own: a heartbeat 250 ms old, or links that are outliers. That second condition tells saturation from a broken path, which a
relay repairs at about the same age. The other hosts of the machine leave in the same view if one of them has a sign too.

The age of the oldest unanswered frame was not used, because a slow handler or store raises it as well.

Each row is one simulation per case, unless it names seeds.

| Change | Case | Before | After |
|---|---|---|---|
| Gateways' evidence, quarantine and cold moves, **not measured apart** | 30, 60, 90% of the bandwidth; 30% loss | 750, 750, 750, 46 closes | None; slowest edits 0.56, 0.74, 0.65, 0.93 s |
| The same | Cold start of all links | 2 hosts evicted, 18 closes | **8 hosts evicted 33 times, 650 closes** |
| A limit of a third of the hosts in 20 s | Cold start | 33 evictions, 650 closes | 4 evictions, no close |
| Dialing hosts in advance | Cold start | 4 evictions | None |
| At most 16 targets per drain | 40 hosts | | 16 are dialed; the effect on latency was not measured |
| A store stalls if hosts on three machines wait; followers depose it; drains skip overdue shards | 25% loss on a store in a deploy, 12 seeds | Seed 1: 14 closes | 8 seeds close sockets |
| The store need not heartbeat, and does not campaign | The same | 8 seeds | 4 seeds |
| One waiting host suffices | The same | 4 seeds | None; slowest edits 0.7 to 1.9 s |

The same 12 seeds chose the store's rules.

## What failed

- **Faster evictions made a cold start worse.** Each new incarnation cost 180 handshakes, which stalled it again. The token bucket did not stop that, because it
  allows six machines and evictions for silence need no token. Requiring that most hosts respond changed nothing: they failed in turn, not together.
- **Skipping the pre-vote to depose a leader** was first unsafe. After a vote and a tick in one batch, the follower used a stale leader and skipped a term. A review by reading found it.
- **The stall rule ignored `--host-timeout`** until a test with real processes failed.
- **A quarantine could be lost** if the eviction's commit took longer than one tick, because the old view still listed the host as active.

## The slice

Each column is one run of `timetable-slice.yaml`, on different machines. None passed.

| | 2f4a130: evictions only | With store failover, pacing, one deadline and one join limit | 3c34dae: with a retransmission limit | 54334b2 |
|---|---|---|---|---|
| Closes in the first deploy | 0 | 0 | 72 | 0 |
| With a host machine capped; the same in a deploy | 0; 0 | 1; 2 | 1; 286 | 1; 1 |
| With a store machine capped | 54,701 | 0 | 1 | 0 |
| Closes outside the cut zone, after the heal | 6 | 52 | 16,285 | 0 |
| 99.9% served after the heal (s) | 8.1 | 7.5 | 22.2 | 8.4 |
| Rooms that violated P5 | 319 | 248 | 975 | 1 |
| Gateways' packets in steady state (thousands/s) | 657 | 398 | 398 | 404 |
| Busy rooms' p99 in the first deploy (ms) | 129 | 209 | 438 | 102 |

- In the first run, one room's unanswered transfer held back the confirmations of all rooms of its host. It now detaches only that room.
- Most P5 traces of the first two runs were frames that arrived 28 s after the cut began, which is when TCP retransmits for the second time after the heal. `TCP_RTO_MAX_MS` now limits
  that interval to 2 s. Widening the checker's allowance was committed and reverted.
- Four late closes at the cut led to up to 300 ms of further slack when nearly all of a loop's sockets wait. It was not measured alone, and it makes a starved gateway close sooner.
- The single closes under a cap are `output_lost`; see [Output in transfer](#output-in-transfer).
- **In the third run, the hypervisor withheld up to 2.6 of one gateway machine's four cores.** It had all but four of the 9,337 closes before the cut. After the heal, another
  gateway machine, with less steal, closed 25,000 sockets. That cause is unexamined. A gateway cannot hand over its sockets, and sheds no work while degraded.

[Recovering from a zone's cut](zone-heal.md) has the later runs.

## 252 machines

One shortened run was started although the slice had not passed, and **its main load never ran**: `fleet run` reached the machines after its start time, and omits past jobs.
With only the ten busy rooms and their 50,000 sockets, no host was evicted before the zone cut, and all 306 restarted in 215 s. One gateway machine that lacked 1.9 cores closed
565 sockets. Idle, with all links dialed in advance, the gateways' machines sent 339,000 packets/s and the hosts' 311,000; without links, a prototype's had sent 87,000 and 61,000.

## Output in transfer

An eviction closed sockets with `lost output` for four reasons. The load generator counts the first three as failed dials, so the first reproduction passed.

| Cause | Fix |
|---|---|
| The room broadcast something before a lost open was repeated | `Type.OpenSendsSnapshot` declares that the new open covers it. The default must still close. |
| A session's welcome had been written before its snapshot | The socket writes nothing until the gateway has the whole snapshot. |
| A part of the snapshot had been written | The same |
| A reply above 128 KiB was being read | The evicted host keeps serving its blobs. |

With 250 joins/s, a slow, paused or killed host failed 6, 4 and 4 joins before, and none after. The first two fixes were not measured apart. Without the
last, each of three seeds closed one socket. After all of them, the slice closed no socket in any capped phase of one run.

Until queries were [repeated](large-replies.md), a large reply still closed its socket if the host was dead, or could not send 128 KiB in 1.8 s. With a 140 KiB reply about every second from a machine that otherwise
sends little, 4 of 36 simulations with a bandwidth cap closed one socket. The simulator is pessimistic there, because its queue keeps the bytes of closed connections.

## Nodes without a sign of their own

| Change | Case | Before | After |
|---|---|---|---|
| Gateways also report late receipts, and enough witnesses need no sign; not measured apart | Links from the gateways to a host at 3 to 25 KB/s | 15 to 40 closes | None; slowest edits 1.0 to 1.2 s |
| Hosts report late answers to leader queries | Links from the hosts to a store at 3 or 25 KB/s | 8 to 12 closes | None; 0.8 and 1.65 s |
| Two consecutive queries count together | The same at 25 KB/s | 1.65 s | 1.3 s |
| A queue of 100 ms confirms a fault in two windows | A store with 60% of its bandwidth in a deploy | 1.5 to 1.8 s in 6 of 7 seeds | 0.7 s in 3 seeds |
| A degraded host with a queue of 200 ms is evicted | A host with 60%, and large replies | 1.6 to 1.9 s | 0.6 to 0.7 s |
| An impaired gateway is no witness | Four starved gateways, and hosts that pause for 180 ms | An eviction in 1 of 5 seeds | None |

- **Flow control hides saturation.** It held a capped host's queue at 350 ms, below the reported age, while edits waited for 2 s at the gateways. Its planned moves then took over 2 s.
- Evicting from a queue of 100 ms also evicted a host with a tenth of its CPU, which can hand over its rooms.
- In 1 of 5 seeds with a host's output capped at 25 KB/s, two of three gateways relayed around the cap. The third was then the only witness,
  so the host stayed and 14 sockets closed. No mechanism repairs a single link that is slow but delivers. The first guess, the return from the relays, was wrong.
  A stall that has begun now continues while a quarter of the links lag. That case failed in 11 of 60 seeds on 7b9d593, and in none on 3f04016.
- At the end, 116 of 117 simulations passed: `TestSlowMachineClosesNoSocket`, the capped links and the large replies, with seeds 2 to 4. Their slowest edit took 1.47 s.

## Hosts whose busy links lag

A limit that connections share fairly leaves heartbeats fast and the typical delay near 100 ms. Such a host was only degraded, and drained through its slow links.

| Change | Case | Before | After |
|---|---|---|---|
| A slow host stalls with a quarter of its links lagging, or with one if it is degraded. Lagging stores that no other machine waits for count against a host. Not measured apart. | Real processes; all links of a host at 25 KB/s, through a proxy | 25 to 71 closes in 5 of 7 runs | One close in 2 of 6 runs; slowest edits 0.75 to 1.68 s |
| The second of those | Simulated; only its store links at 10, 25 or 50 KB/s | 12, 24, 24 closes | 0, 0, 4 closes; slowest edits 0.8 and 3.4 s in the first two |
| A deploy does not prefer a host that has just returned to service | The slice: a quarantine ended under a lasting cap | 1,660 rooms in 1.7 s, and 21 closes | A unit test only |

- Both remaining closes with real processes awaited a reply of 315 KB; see [Output in transfer](#output-in-transfer).
- At 25 and 50 KB/s, flow control kept the store links below the reported lag for seconds, while edits waited at the gateways. That now [needs 100 KB/s](bugs/faults-that-still-close-sockets.md), and closes no socket.
- Holding all hosts of a machine until the last has recovered was not tried. Any loss counts against a degraded host, so six of them might never return.

## A second slow store

When a shard's preferred replica deposed a capped leader, an earlier degraded follower sometimes had the only electable log. It deferred its campaign, because the capped
store still counted toward a quorum, and the shard had no leader for 0.7 s. Degraded peers no longer count. In 40 simulations, that changed two slowest edits:
from 1.61 to 1.19 s, and from 1.38 to 1.10 s. The slowest of all is now 1.33 s.

The view that degrades a store is committed through the system shard. If the capped store leads that shard, the commit took 0.14 and 0.39 s in two simulations instead of 3 ms.
That may explain an edit of 2.1 s on the slice. Both stores of the machine were degraded in one view after 0.8 s, but the next view followed only 0.9 s later.

## Deposing a store without a view

That view also needs the active controller, which can share the capped machine. Every controller now sends the stores its own list of faulty ones,
and one follower per shard, chosen without the view, campaigns. The list decides only when elections happen. The same commit, e1218cf, also lets a faulty store
leave service on a noisy network, after an overload, and while a third of the stores are in their hold time. Those parts were not measured apart.

Each row has ten seeds, with two stores on each of six machines, and a typical delay of 14 ms on all links.

| Fault of a store machine | 7b9d593 | 3f04016 |
|---|---|---|
| 60% of its bandwidth; it has the active controller | Slowest edit: median 3.45 s, at most 4.17 s | 1.13 s, 1.34 s |
| The same; it leads the system shard | 1.88 s, 2.31 s | 0.95 s, 1.23 s |
| 40 ms of delay | The test of the p99 after 5 s fails in all seeds | It passes in all |

On a7abaef, seven faults ran with 15 seeds each: on a plain store machine, on that of the active controller, and on the latter during a deploy.
None of the 315 simulations closed a socket.

| Fault | 40 ms delay | 5% loss | 50 ms syncs | 10% CPU | 30% bandwidth | 60% | 90% |
|---|---|---|---|---|---|---|---|
| Slowest edit (s) | 0.59 | 1.31 | 0.55 | 0.52 | 1.30 | 1.39 | 1.13 |

- **The successor may have lost the leader already.** It then needs a pre-vote, which the other follower ignored because it still heard the leader. With 25% loss in a deploy,
  one shard kept its faulty leader for 1.4 s longer, and 10 sockets closed. Such a follower now answers. Of 60 seeds, one closed sockets before and none after, and the slowest edit of the others fell from 1.37 to 1.19 s.
- Tried again and dropped: the follower that refuses an outdated successor campaigns at once. Over the same seeds, the median slowest edit went from 0.73 to 0.72 s.
- **Open:** seeds 7 and 11 of that test close nothing, but fail because the status does not show the store as degraded within 2 s. The controller logs that state after about 1 s.

## A surge is not a fault

A read of all rooms saturates the weakest host machine first, and the others report their queues only about a second after it begins. Hosts therefore report their output.
If its median doubles and many hosts have any delay, that is a surge. `TestReadOfAllRoomsEvictsNobody` failed in 10 of 10 seeds before, some with closes.
**It still fails in 2 of 20,** without a close: the machine is silent for 550 ms before enough others show a delay.

At first, a surge protected every host for 5 s, even one that was degraded already. The next section narrows that.

## A host that is slow but answers

On a fleet, a host machine lost CPU time to the hypervisor. It was degraded but never evicted, edits took 6.5 s, and 58 sockets closed. That run's logs were not examined,
so its cause is inferred. Simulations of pauses, costly messages, slow workers and bandwidth limits, each also after a zone's heal, a surge and an overload, found three gaps.

| Gap | Change | Before | After |
|---|---|---|---|
| Turns wait 700 ms for a core while the loop stays prompt, so no gateway reports the host. It is degraded, and drains too slowly. | A confirmed fault with a queue of 200 ms, in links or turns, is a stall | 32 closes, and half of the rooms left after 5.5 s (1 seed) | None; slowest edit 1.21 s (5 seeds) |
| | Turns that wait 100 ms confirm the fault in two windows | 1.21 s | 0.66 s (10 seeds) |
| The same on a noisy network, where no host was ever slow | Both, and a long queue counts if few others have one | 4.2 s (1 seed) | 1.25 s (10 seeds); 2.36 s without the faster confirmation |
| A lost zone exhausts the budget for 20 s | The first stall may exceed it, 5 s after the last eviction | A capped machine after a heal: 380 to 383 closes in 5 of 5 seeds | None in 10; 1.18 s |
| A surge or an overload protects every host for 5 s | Only a queue that has lasted since many machines had one is protected | After an overload: 173 to 188 closes in 5 of 5. After a heal: about 380 in 3 of 5 | None in 10; 0.95 and 1.18 s |

In the last two rows, "before" lacks only that row's change. The mass read failed in the same 2 of 20 seeds with and without those two.

- Letting any stall exceed the budget every 5 s evicted one more host when a stall followed the rooms. Only the first stall in 20 s may now.
- Counting 50 ms of link delay as slow on a noisy network moved the rooms of a host with a tenth of its CPU, and halved its p99 of 180 ms. But it also blames a host whose
  queue is merely the longest, so links need 150 ms. **Such a host therefore keeps its rooms** on a noisy network, and also after a heal or an overload. It closes no socket.
- Hosts measure their CPU use once per second. One whose own rooms suddenly fill all workers could be evicted before it reports that it is busy. No test has shown that.
- **Open:** if turns become so slow that they all count as costly, the host reports no wait. Edits then took 2 to 6 s without a close. Only load shedding can help, and simulated hosts report no CPU use.

## Wrong evictions on the slice

- With a healed zone's 18 hosts in quarantine, load saturated the other machines, and each eviction only swapped one machine for another. That closed 106 sockets.
  An eviction at that limit now returns every recovered host, and is the last for 20 s.
- A mass read evicted 13 to 20 hosts in each run, and a plain deploy once evicted one. An idle link's confirmation is 500 ms old anyway, so a queue of 200 ms on three links sufficed.
  Such links now count from 1 s, and a stall with under a tenth of the gateways as witnesses must last for 200 ms.
- In a simulated heal, the last congested hosts of an overload were evicted in 4 of 5 seeds. With a pause of 5 s after an overload, that fell to 1 of 5.

On the slice, the mass read evicted 24 hosts with only the first change, and 1, 6 and 12 with all three. The run with 12 still closed a few sockets.

## One budget, and the quarantine

`removalBudget` now holds every limit on removals. One counter could not replace its token bucket and its list of recent evictions. A lost zone must be
able to leave at once even if hosts were degraded shortly before, while hosts that respond must leave at only one machine per 20 s.

The quarantine quadruples. Each return of a faulty machine pauses its rooms again, and doubling needs six of those to reach 20 minutes instead of three.
An exit causes no quarantine, because a faulty room ends every host that takes it over, and would leave a third of them idle.

## Untried

- A degraded gateway asks hosts to send its presence lazily, and refuses joins.
- A lower floor for join permits. Clients return in 8 s where 20 are allowed, and the network's own p99 is then about 300 ms.
- Placement groups, and one link per gateway process.
