# Cheaper commits: one leader, a deferred follower and fewer links

## Problem

With the [loop period](loop-period.md), three stores still took 233 of an edit's 627 µs in `studio` at 2,000 edits/s. The goal was half of that.
**It was missed: the gain is 28% at ordinary load, and 10% at saturation.**

| Share of the stores' profile | Before | After |
|---|---|---|
| Log writes and syncs, with the helper thread | 26% | 26% |
| Socket reads and writes | 14% | 9% |
| Raft steps, Readies and their adapter, without applying | about 19% | about 20% |
| Waiting and waking | 10% | 11% |
| Applying; Pebble and checkpoints | 5%; 4% | 6%; 6% |

Each store led a third of the shards and followed the rest, so each synced once per period and wrote to both peers. A commit needs two syncs and one
round trip. The bound for syncs is therefore two thirds of those before, and for packets between stores a third.

## Method

The machine was shared, and one binary varied by a third within a minute. In **pairs**, the variants ran at the same time on the same four CPUs. The first
pairs had a fixed period of 2 ms, and one run each. Their workload has one socket per room, and the edit sizes of `studio`. The checker was on in all runs.

| Stores' µs per edit, in pairs | Before | After | Change |
|---|---|---|---|
| 3 stores, 2,000 edits/s: the deferred follower | 200 | 180 | -10% |
| The same, and one leader | 200 | 147 | -26% |
| 9 stores, 72 shards, 3,000 edits/s: the deferred follower | 229 | 212 | -7% |
| The same, and each shard led by its lowest ID | 284 | 251 | -12% |
| The same at 4,000 edits/s, in three replica sets | 269 | 196 | -27% |
| 3 stores, `small-rooms` at 6,000 edits/s: reused memory alone | 59, 57, 57 | 59, 59, 58 | None |

All changes ran alternately against a build without them on 32 cores, with the three workloads side by side on their own CPUs. **Those runs were disturbed:** the virtual CPUs
waited for 11-20% of the time. `small-rooms` was overloaded in both builds, and left edits undelivered at a settle timeout of 3 s in two runs of each.

| Stores' µs per edit | Before | After | p99 before (ms) | p99 after |
|---|---|---|---|---|
| `studio`, 2,000 edits/s, 4 cores | 443, 423, 420 | 311, 300, 324 | 36, 33, 44 | 44, 35, 40 |
| 9 stores, 72 shards, 5,000 edits/s, 8 cores | 445, 448, 440 | 317, 311, 327 | 45, 30, 43 | 47, 34, 34 |
| `small-rooms`, 32,000 edits/s, 4 cores | 27, 27, 28 | 25, 24, 25 | | |

## The deferred follower

| Option | Verdict |
|---|---|
| Delay the link's writes by 25 ms, if the other follower is within a tick | The prototype. A follower that is 20 ms slow then delays every commit, and the third store still handles one message per entry |
| Compare the followers' acknowledgment times continuously | Reasoned only. The deferred store is idle and skips its period, so it would always seem faster, and the roles would alternate |
| **Join the appends until the tick, with a timeout, and measure both followers once a second** | Chosen |

The state belongs to a pair of followers and not to a shard, so one timeout covers all shards. A timeout keeps the overdue entry as the first sample of the next measurement.
One slow sync then costs a few entries sent to both, and a stall of 200 ms rules the follower out for a second.

In virtual time, with commits of 2 ms, a follower was killed, cut off, delayed or given a slow or full disk, and the leader a slow disk. One commit then takes up to 7 ms, and all
later ones 2 ms. **That one commit costs more than before.** On real processes, in pairs against a build that defers nothing:

| The prompt follower, p99 in ms | Nothing deferred | Deferred |
|---|---|---|
| Is stopped for 3 s | 19, 147, 56 | 18, 147, 51 |
| Is stopped half of the time, in bursts of 20 ms | 43, 64, 131 | 41, 63, 133 |

The median was 0.3-0.4 ms higher in five of those six pairs. The high values are the machine's, and appear in both.

## One leader per replica set

A random placement gives nearly every shard its own set, so there was little to concentrate. That is why a new cluster uses few sets, although they had gained nothing by themselves.
A lost store's replicas then come from one leader, four at a time, instead of from a dozen. The time of that repair was not measured. Existing clusters keep their placement, and moves do not preserve sets.

The policy has no state but the placement and a mean of each store's load. With 2,500 edits/s of 8 KiB, the leaderships went from 17, 0, 0 to 9, 4, 4 within 4 s because of the
output, and returned 3 s after the load had ended. The threshold on CPU use is tested only on the layout. A leader that kept its set as long as it had most shards was tried first, and dropped: after a restart the leader depended on timing.

| Loss of the leading store, in ms | Spread | One leader |
|---|---|---|
| Real processes, killed: slowest edit | 60, 58, 97 | 58, 64, 93 |
| Real processes, stopped with a host: p99 of edits that met the takeover | 582, 631, 647 | 565, 549, 606 |
| Simulator, 3 stores, power loss: slowest edit, median and maximum of 12 seeds | 294, 388 | 286, 393 |
| Simulator, 3 stores, the leader's zone is cut off | 713, 1,089 | 793, 1,066 |
| The same, for either other zone (24 seeds) | 661, 1,110 | 616, 804 |
| Simulator, 9 stores, the zone of the store with most leaderships is cut off | 631, 697 | 651, 1,016 |

With three stores, the leader's zone now always has the system shard's leader too, and the other zones have no leader to lose.

## Links

| Idle stores' cores, alternately on four CPUs | Before | After |
|---|---|---|
| 51 stores, 16 shards | 1.41, 1.44, 1.33 | 0.83, 0.90, 0.91 |
| 36 stores, 144 shards, with replica sets and one leader each | 1.19, 1.23, 1.23 | 0.68, 0.71, 0.62 |

The rest, about 18 ms per store and second, was not profiled.

**Wrong guess: that the system shard's stores could dial everybody on behalf of the others.** An old disk of a cluster's first store knows no other store, and is found because the current voters dial it.
If only the system shard's did, that replica learned of its removal and was dropped, and the disk's other shards then served. `TestOldSoleVoterIsFoundByStoresThatShareNoShard` showed
that. The [model](restart-model.md) could not, because it excuses an old sole voter that no informed peer answers. Now a store links to all others unless its replicas prove that the cluster began with several stores.

A link that closes on purpose must not make its store count as absent, because a relayed absence refutes a later announcement of a stop. The last heartbeat therefore says that the link is
optional, and a store that hears of an absent one dials it until it answers.

## Left out

| Hypothesis | Result |
|---|---|
| One log entry per store and flush | One data shard instead of 16 is its upper bound. In pairs, 165 and 169 µs against 202 and 204, and 42 against 61 for `small-rooms`: 8-11% of all servers. It needs one Raft group per replica set, and so a new format and a new way to move shards. Not built |
| No allocation per message | The log, the ready queue, the leader's requests and the client's replies now reuse memory. `BenchmarkCommit` fell from 154 to 135 allocations per entry, about 100 of them in the Raft library. CPU time did not change |
