# Fewer packets in a large fleet

## Problem

On the fleet's virtual machines a packet costs about 200 us outside our processes. 24 machines used 27 cores, 8.5 of
them in roomd, and in a larger run an idle machine used 0.45 cores. With 300 hosts, 120 gateways and 36 stores there
are 47,000 links with a few messages per second each, so batching per loop iteration gains nothing.

`BenchmarkLinkWrites` in `internal/lab/sim` counts writes per second of virtual time. It does not count TCP's
acknowledgments. *Membership* is the full fleet without rooms. *Idle* and *loaded* have 30 hosts, 12 gateways, 4 stores
and 4,500 rooms, which gives each gateway-host link the traffic that it has in the full fleet. All counts below are
simulated, from one seed.

## Changes

| Change | Case | Writes | Before | After |
|---|---|---|---|---|
| Nodes postpone heartbeats to standbys, and gateways to all controllers, by up to 900 ms | Membership | To and from 3 controllers | 27,480 | 9,084 |
| Stores of which neither leads the other heartbeat every 250 ms | Membership | Store heartbeats | 25,200 | 12,528 |
| Keepalives every 2 s on control links, and every 10 s to an end that needs no fast detection | Membership | Store keepalives | 9,430 | 3,905 |
| The three together | Membership | All | 62,230 | 25,618 |
| | Idle | All | 5,604 | 3,264 |
| | Loaded | All | 14,601 | 13,064 |
| Acknowledgments wait up to a second for the link's next write | Loaded | Gateway to host | 2,574 | 1,394 |
| All hosts submit a shard's lazy commits at the same instants, 125 ms apart | Loaded | Raft | 2,234 | 1,339 |
| Presence waits for the next write to a gateway that has only its source | Loaded | Presence | 3,154 | 2,470 |
| Everything | Loaded | All | 14,601 | 10,164 |

Simulated clocks agree exactly. Offsets between real ones reduce the gain of aligned commits. Later presence
acknowledgments mean that more cursors are logged; those bytes were not measured.

Two changes have no figure. A follower answers an append on the link that carried it, so that the response can carry
TCP's acknowledgment. And a host asks who leads after eight times its commit latency (40 to 240 ms), because a fixed
40 ms added six writes for each slow commit.

## What failed

- **Postponed heartbeats delayed one detection.** With 300 hosts, when the active controller and a host were paused
  together, the eviction took 472-686 ms over 20 seeds, against 436-542 ms without postponing. A standby now asks the
  remaining hosts for a heartbeat as soon as most have returned to the full rate, which gives 446-525 ms.
- **Moving append responses made `TestFailedLeaderIsReplacedQuickly` take 360 ms.** A killed leader's last append can
  arrive after its heartbeat link has closed, and restore it as the leader. The close of the append's link now starts
  the election again.

Clusters below 32 members postpone nothing, and the simulator's are that small. With that threshold set to 1, 400 seeds
passed (before the first fix above), and so did the controller's fault tests (after it).

## False evictions

Two fleet runs evicted 14 healthy hosts because they "cannot reach a store", all during a deploy and 0.5 to 3.2 s after
their admission. The logs do not show why. A new host makes all its TLS handshakes at once, and one lost SYN costs a
second. Three rules now separate delay from a partition, each with a test:

- A host counts a store's silence in its own unanswered queries, so its own stall does not count.
- In its first 5 seconds, it allows a handshake 1.2 s. A host that starts inside a partition reports it 0.8 s later.
- Reports that end without an eviction extend the controller's timeout, by at most a second.

Late heartbeats of the store also extend that timeout.

## Where the packets go

On 40 machines with one role each and 400 `studio` edits/s, 51% of 95,000 packets per second were between clients and gateways,
38% between gateways and hosts, 5% between hosts and stores, 6% among stores, and 1% to or from the controller.
The clients' share includes pings and the generators' TCP keepalives.

## Experiments on real machines

Each variant ran alone, once, for 12 s on the same 25 machines, with 2,330 `studio` edits/s, 28 hosts and 12 stores. Eleven
loops per gateway made each link as sparse as in the full fleet. cfd5469 has the variants, and cf0f06f reverts them.

| Variant | Packets/s | Cores of machines, of roomd | Edit p50, p99 (ms) | Cursor p50 (ms) |
|---|---|---|---|---|
| None, first and last run | 307,000; 317,000 | 43.5, 13.1; 45.1, 13.5 | 19, 40; 17, 42 | 10; 9 |
| Room affinity at gateways | 276,000 | 38.5, 12.0 | 14, 30 | 7 |
| One shard per host | 311,000 | 43.2, 13.0 | 15, 40 | 9 |
| Links only between stores that share a shard | 321,000 | 44.4, 13.0 | 15, 35 | 8 |
| Keepalives to gateways every 2 s instead of 0.4 s | 314,000 | 44.4, 13.4 | 17, 37 | 9 |
| Hosts flush links to gateways every 10 ms | 307,000 | 43.6, 13.2 | 21, 40 | 14 |
| Presence waits up to 50 ms for a write | 299,000 | 43.6, 13.3 | 16, 35 | 32 |
| Every loop iterates at most once per 3 ms | 296,000 | 42.8, 13.2 | 26, 44 | 12 |
| `TCP_QUICKACK` off after each read | 309,000 | 44.3, 13.8 | 19, 42 | 9 |

Only affinity saves more CPU than the two baselines differ by. It needs no code in roomd, only a load balancer that hashes
the path, so the generator has it as an option. A link with a dozen messages per second gains nothing from a delay that an
edit can afford; the intervals were therefore not made to grow with load. The store and keepalive variants would matter
more on 1,000 machines, where most links are idle. That was not measured.

The cost per packet is not constant. With `small-rooms` on 25 machines it fell from 180 us at 5,000 edits/s to 66 us at 45,000.

## The reference fleet

[Performance](earlier-figures.md#cost-of-an-edit) has the workload. Each run had a new cluster on the same 27 machines, 72 shards, the same
generator and seed, and 10 s of warmup. `fleet snapshot` reads each link's TCP segment counts at the end that dialed it.
The first three columns are medians of three runs, and the others one run. All but the first are 7ee4606.

| Per edit | 36ae850 | 7ee4606 | Affinity | No cursors | 100 KiB states |
|---|---|---|---|---|---|
| Packets, gateway-host | 32.3 | 15.1 | 4.9 | 11.5 | 15.7 |
| Packets, host-store | 8.1 | 4.8 | 5.0 | 4.8 | 5.4 |
| Packets, store-store | 14.9 | 11.1 | 11.4 | 11.2 | 11.1 |
| Packets, controllers | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 |
| Packets, all links | 57.0 | 32.7 | 22.8 | 29.1 | 33.9 |
| Packets of all machines, with clients | 124 | 96 | 89 | 62 | 95 |
| KB on links | 22.4 | 18.2 | 13.8 | 16.9 | 46.3 |
| KB of log, three replicas | 10.8 | 7.0 | 7.0 | 7.1 | 7.1 |
| *Cores of roomd, of machines (totals)* | 12.8, 44 | 10.8, 39 | 9.9, 34 | 9.6, 32 | 11.5, 40 |

- **Commits now set the count.** One costs 10.7 packets, because a log entry carries only about 1.1 commands at this rate. Commits and
  controllers alone make 18 packets per edit, so no change to gateways can reach the 14 that affinity aims at. That needs fewer commits
  (edits make only two thirds of them) or more commands per entry. Neither was tried here.
- Cursors cost 3.6 packets between nodes per edit, and about 30 between gateways and clients. Their p50 rose from 9 to 40 ms, except with affinity.
- States ten times as large add 2% to the log, so a join's snapshot does not enter it. The log of one join was not measured apart.
- The floor can exceed roomd's p99. In the first run with affinity, one machine delayed its links by 12 to 31 ms. Its hosts were marked as degraded and
  lost their rooms, while the probe kept sampling it: 43 ms against roomd's 31. Independent draws also ignore that one machine's stall delays two steps.

### Fewer packets per commit

Each variant ran for 10 or 20 s in one run of the reference fleet, whose latency drifted upwards. None was kept. ef7d8c9 has them, ported to later code, and 0c4d6f4 reverts it.

| Variant | Packets saved per edit | Cost |
|---|---|---|
| Two stores' heartbeats share a connection, and carry each other's acknowledgments | 1.1 | A change of link can reorder heartbeats and shutdown notices, which carry the evidence for P6 |
| The second follower gets an entry with the link's next write, or after 8 ms without a commit | 2.4 | Edit p50 22.8 ms, against 17.7 in the next window |
| The same after 5 ms | 1.9 | 19.7 ms |
| An idle commit index is announced every 250 ms | 0.4 | Another interval |
| `TCP_QUICKACK` off after each read of a link | 0.9 | A system call per read |

Together they would save under 5 of 37 packets, and the goal is 28.5. [Prompter cursors](presence-delay.md) cost 4 of those 37. With affinity the goal is
14, while 1.5 commits need 12 writes before any acknowledgment or heartbeat. Only batches can lower that, at the expense of every edit's latency.
Placing replicas in small fixed groups of stores would make their links busier and save heartbeats. It was not built.

### Fewer bare acknowledgments

Linux acknowledges every second small segment, but only when a read empties the receive queue. A link can prevent that: it reads with `MSG_PEEK`, and
discards all but the last byte. ef7d8c9 has this too. Each value is one turn of 10 s, with [prompt cursors](presence-delay.md#one-rule-for-both-waits).

| Variant | Packets per edit | Edit p99 (ms) | Cursor p50 (ms) |
|---|---|---|---|
| None | 45.8, 46.3 | 34, 36 | 9, 8 |
| Every fourth read empties the queue | 41.3, 41.0 | 32, 34 | 8, 8 |
| Every 200th | 39.0, 39.0 | 30, 35 | 8, 8 |
| The same, with cursors that wait 50 ms, shared heartbeats, a late second follower and late commit indexes | 28.1, 28.8 | 31, 33 | 22, 22 |

Only everything together reaches the goal of 28.5, and it saves 3 of the machines' 40 cores. The peeking was left out because it relies on an undocumented rule of
the kernel, and a sender whose congestion window loss has reduced would wait 40 ms for an acknowledgment. That stall was not measured.

**Why the goals are out of reach without delays.** An edit with its cursors and joins causes about 20 writes between gateways and hosts, and its 1.47 commits 9 more.
A link carries at most about 100 writes per second, so they rarely coincide. That is 29 packets before any acknowledgment or heartbeat.

## Links that are dialed in advance

With all 55,000 links dialed, an idle full fleet sent 650,000 packets/s instead of 148,000. The table has simulated writes per second between
gateways and hosts: 360 links without streams, and 528 with the traffic of 180 gateways. Each row is one seed, and includes the rows above it.

| Change | No streams | Keepalives with edits only; with cursors | All writes with cursors |
|---|---|---|---|
| None | 936 | 1,062; 714 | 5,529 |
| A link without streams has keepalives every 10 s, and its first stream asks for one at once | 72 | 1,049; 721 | 5,556 |
| Ticks of 100 ms, a fresh confirmation in each keepalive, and an interval of 500 ms (the interval was reverted) | 72 | 685; 381 | 5,321 |
| **The same with 400 ms** | 72 | 950; 581 | 5,563 |

Between 8 real gateways and 8 hosts, a link without streams carried 5.29 packets/s before and 0.47 after, with TCP's acknowledgments. With 0.45 edits/s per link,
it carried 9.5 before and 8.0 with 500 ms. Each is one run.

**Wrong guess: that keepalives are most of the packets under load.** With cursors they were 13% of the writes. Presence was 41%, events and
acknowledgments 22%, and outputs 20%. The total under that load did not fall.

**500 ms caused false evictions.** Under 5% loss on all routes for 30 s, 96 simulations evicted 12 hosts before, 41 with 500 ms and 6 with 400 ms.
Raising the threshold for a lagging host from 700 to 725 ms changed nothing. Probably a stalled connection must be replaced before that threshold.

## Not kept

- **Few shards per host.** A host of the full fleet makes about 200 commits per second, so two rarely share an
  iteration even on one link. The store already merges the commits of all hosts, and an idle host-store link now costs
  0.2 writes per second. Fewer stores per host would narrow the spread of a failover for little gain.
- **Fewer keepalives from hosts to gateways,** which are 90,000 writes per second in an idle full fleet, and fewer
  heartbeats from hosts to the active controller, 6,000 with their answers. Both detect failed hosts.
- **Views that wait for a heartbeat's answer.** A host that hears of a newer view from a gateway fetches it, which
  takes more packets than the push.
