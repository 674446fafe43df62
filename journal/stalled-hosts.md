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
- The single closes under a cap are `output_lost`, probably snapshots in transfer from the evicted host.
- **In the third run, the hypervisor withheld up to 2.6 of one gateway machine's four cores.** It had all but four of the 9,337 closes before the cut. After the heal, another
  gateway machine, with less steal, closed 25,000 sockets. That cause is unexamined. A gateway cannot hand over its sockets, and sheds no work while degraded.

## 252 machines

One shortened run was started although the slice had not passed, and **its main load never ran**: `fleet run` reached the machines after its start time, and omits past jobs.
With only the ten busy rooms and their 50,000 sockets, no host was evicted before the zone cut, and all 306 restarted in 215 s. One gateway machine that lacked 1.9 cores closed
565 sockets. Idle, with all links dialed in advance, the gateways' machines sent 339,000 packets/s and the hosts' 311,000; without links, a prototype's had sent 87,000 and 61,000.

## Untried

- A degraded gateway asks hosts to send its presence lazily, and refuses joins.
- A lower floor for join permits. Clients return in 8 s where 20 are allowed, and the network's own p99 is then about 300 ms.
- Relaxed keepalives on links without streams, placement groups, and one link per gateway process.
- Evicting a host that is behind and shows no sign of its own. With only its gateways' links capped, an eviction took 1.8 to 5.5 s, and 23 sockets closed.
