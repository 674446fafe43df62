# The zone's cut and heal, and the CPU time, in the full-fleet run of 19a2a38d

The run's figures are in [fleet-deploy.md](fleet-deploy.md). **[M]** is measured, and **[I]** is inferred from data or code. Times are seconds of the run.
The cut began at 415.6 and the heal was due at 424. Snapshots are 10 s apart, and those of the run of 0.5.0 were not kept, so only its report compares.
**No change below has run on a fleet.** The simulator reproduces the mechanisms, but not the recovery time.

## Why the recovery took 30 s instead of 18

[M] 710,000 clients rejoined. The sockets grew by 106,000, 247,000, 233,000 and 121,000 in four periods of 10 s, against 325,000 and 322,000 with 0.5.0.

[M] Nearly every gateway that accepted joins served 180 to 200 per second, whether it had 13,000 sockets or none, and whatever its steal time.
Its events took 110 to 125 ms on average. Most gateway, host and store machines had about one idle core or more.
[I] The rate is the minimum of 24 [permits](admission.md) per loop, divided by about 130 ms per join. So each gateway that refuses joins, and each millisecond of a join, costs throughput.

| Cause | Evidence | Cost [I] |
|---|---|---|
| Gateways that take no joins | [M] 56 of 178 were degraded and 34 refused joins, several with no steal time. Their permits were unused. In 0.5.0 all accepted. | 16 to 19% of the rate |
| One store led a whole replica set | [M] Store 5 lacked 1.4 cores and led 12 shards from the cut until 457, where the mean is 4. From 434 to 444, 5% of its rounds and 4.5% of all hosts' commits took over 256 ms. | Up to 40% of a join's time in that period, and little in the next |
| The loop period | [M] 170 of the 177 hosts with a period were starved, at 3 to 6 ms. A join passes about 13 loops. | About 20 of the 130 ms |
| Slower machines | [M] The floor's median was 37 ms in the deploy, against 29. The heal was verified after 6.9 s, against 3.0. | Unknown |
| Four host machines were out of service | [M] 30 of the 34 in the other zones ran all rooms, and the healed zone had 1% of them after 30 s. | 13% more load on each |

**Why one store.** [M] Its set is stores 5, 16 and 32. The other two had been degraded for half a minute while the clients first connected, six minutes earlier.
Store 16 then lost power, and store 32 was in the cut zone. Hosts report a silent store before it is down, so each was degraded again. Store 16 returned 86 s after its restart, and store 32 returned 17 s after the heal.
[I] Both counted as relapses, with holds of 80 and 8 s. A store that has returned then gains one leadership per 7.5 s. With 0.5.0's random placement the same holds were harmless, because a store's shards fell to many others.
Store 5 was not degraded because it used 0.93 cores, and a node's own load excuses its delay. Store 23 led 12 shards for the same reason, on a machine that could bear them.

**Wrong guesses.** [M] No room made a planned move during the recovery, so the pacing of moves had no part. No commit was answered with `busy`.
[I] The generators' balancer only redirected the 70,000 refused dials. 446,000 joins were refused after 10 s in a queue, but the queues did not run empty, so that cost only packets.

### Changes

| Change | Test | Before; after [M] |
|---|---|---|
| A hold that began with the store's outage lasts at most 20 s, or 2 s after a zone's outage | `TestNoStoreLeadsAWholeReplicaSetAfterAZoneHeals` | The busiest store of a set leads 12 shards after the heal; 7 with this change and the next. The next alone leaves 12. |
| A returning store takes shards at once from one with over 1.5 times the mean | `TestReturningStoreRelievesTheOnlyOtherLeaderOfItsReplicaSet` | 12; 7 |
| Gateways in service share the degraded gateways' minimum of permits | `TestGatewayTakesOverThePermitsOfDegradedGateways` | 24 joins at once per loop; 30 with a fifth degraded, and at most 36 |

[I] In this run, the last change would have given 122 loops 35 permits, and all together 4,800 in use instead of 3,450, against 4,270 with 0.5.0. If a join's latency stayed the same, the rate would rise by 39%.
That brings the recovery to about 20 s, so **the limit is not assured, and the target of 15 s is out of reach.** The slowest host machines had only 0.3 idle cores, and more joins may get one evicted.
A starved gateway now also lowers its minimum. From the machines' idle time, that would have cost at most 5% of the permits here.

## The busy rooms' joins

[M] 39,000 of 50,000 sockets were added in their phase, against 48,000. Most generators had joined 130 to 210 of 229 after 13 s.
[I] That is a limit of the generator. Its spectators joined one after the other, so a join had to take under 57 ms, and the median edit took 42 ms instead of 34. One join on a starved gateway stopped all others.
A generator's loop now joins two at a time.

## Shards without a leader while the clients connected

[M] From 13 to 28, shards of the same set went through up to 41 terms. Store 16 won 54 elections while it was degraded, and 1,070 sockets closed after waiting for 10 s. Stores 23 and 29 won 35 and 23 in that state.
[I] A degraded winner transfers at once. The target was store 5, whose packets queued. Its campaign ended the term, but the voters timed out before its first entry arrived, and elected a degraded store again.

**Change.** A replica that leads again within 3 s of its own transfer keeps the shard for 2 s, doubling up to 16 s. [M] In `TestShardKeepsALeaderWhileItsTransferTargetCannotWin`, a shard had no leader for 17.7 of 30 s before, and for 2.0 s after.

[M] Nine stores were degraded in that phase. Five of them had led 6 or 12 shards when it began, and the other four none. [I] Concentrated leaders meet the first burst with a third of the stores, and judge their headroom by CPU time where packets are the limit. That was not changed.

## The cut

[M] Of 412,540 streams of the other zones' gateways that lost their owner:

| Resumed within (s) | 0.8 | 1.0 | **1.2** | 1.4 | 1.6 | 1.8 |
|---|---|---|---|---|---|---|
| Share | 27.9% | 71.2% | **93.6%** | 99.0% | 99.86% | 99.99% |

**The goal of 99% within 1.2 s is missed.** With 0.5.0, 40% resumed within 1.02 s. [M] Gateways learned of 61% of the losses within 0.6 s and of 96% within 0.8 s. An acquisition took 175 ms on average, and 1.5% took over 512 ms.
Stores 23, 9, 8 and 5 had 53% of the slow ones. Two of them were the only store in service of their set.

[M] Gateways of the other zones closed 45 sockets, 33 of them with clients outside the zone. They were on 37 gateways with and without steal time, and in many rooms. 43 had no owner, and the records are from 1.6 to 1.9 s after the cut.
[I] They are the tail of that distribution, and no single machine's fault.

## Closes after the heal

| Closes [M] | When [M] | Cause [I] |
|---|---|---|
| 68 handoff timeouts | 431 to 435, after host machine 56 was evicted at 431.1 | Store 5 had 1,268 of about 1,900 slow acquisitions |
| 17 handoff timeouts | 455 to 458, after host machine 51 was evicted at 455.6 | Store 5 again had 1,068, and was degraded at 457.2 |
| 1,964 for `output_lag` on 42 gateways, 678 of them on machine 102 | 427 to 439 | See below |

[M] On machine 102, the byte limit began at 427.35 with a delay of 185 ms. 100 ms later the level was `close_sockets`, with a delay of 6.1 s. 46 loops reached that level.
[I] The limit cannot have caused 6 s of lag in 100 ms. That lag belonged to spectators in the cut zone, whose TCP had just resumed, and `Policy.RecordLag` takes any socket's lag as the limit's. Those are the early closes.
[M] The machine then sent 30% and 15% of its usual frames, although it had 0.9 and 1.4 idle cores, and most of the rest closed 8 s after the limit had begun. [I] The limit stayed near its minimum quota. A machine whose packets wait for 100 ms at any rate has that effect, but it is not shown here, because no metric has its rate or the probe's delay.

## Evictions

[M] All 102 evictions in the cut were the zone's own hosts. The 63 with the reason `machine` had been silent for 450 ms or more when a sibling reached its timeout, so they were needed, and no survivor was evicted.

[M] The other 60, apart from the stopped host, were ten events on nine machines. Each had a host for which 2 to 80 gateways waited, and whose links queued for 12 to 770 ms. All still sent heartbeats.
So all were witnessed. [I] Whether they were needed is not shown: the seven before the cut coincide with few or no closes, and the two during the rejoins caused the 85 closes above.
The weakest had two or three witnesses among 180 gateways, and 50 ms of delay.

## CPU time

The target was 61 cores. The servers used 105, against 102 with 0.5.0.

- [M] **The period was active:** 2 ms on every store, and 2 to 5 ms on every gateway and on every host with work.
- [I] It has little to batch. A host commits about 140 times per second and writes to 180 links, so two messages for one link rarely share 2 ms.
- [M] The same work costs different CPU time by machine. This is from 379 to 414, by the cores that the hypervisor withheld:

| µs of the process per unit | Under 0.2 cores | 0.2 to 0.6 | More | Mean | The role's cores at the first column's cost |
|---|---|---|---|---|---|
| Gateway, per write to a client | 38 | 46 | 64 | 46 | 41 instead of 49 |
| Host, per commit | 809 | 937 | 921 | 903 | 34 instead of 38 |
| Store, per applied entry | 212 | 288 | 321 | 287 | 14 instead of 19 |

[I] Steal time therefore adds about 17 cores, and **88 would still miss the target.** The run of 0.5.0 had steal time too, so the difference between the runs cannot be separated from that of their machines.

[M] Each profile is 15 s of one process, with 184 to 415 samples, so a share is uncertain by 2 to 4 points.

| Role | Largest costs |
|---|---|
| Gateway | System calls 39%, the busy rooms' rounds 19%, garbage collection 9%, **one map lookup 8%**, waiting for events 8%, `TCP_INFO` 6% |
| Host | System calls 32%, writing links 26%, reading them 21%, waiting for events 11%, turns 8%, views 6%, `TCP_INFO` for probes 5% |
| Store | System calls 48%, **waiting for events 25%**, reading links 17%, checkpoints 10%, garbage collection 8%, the log 7% |

**Change.** Each tick of a stream looked up its shard in its link's budget, even without an event to send. It no longer does. By the profile that is up to 4 cores; it was not measured.

## What to build next

[A later entry](join-capacity.md) has the results of items 1 to 6.

1. **Let the permits follow capacity.** The limit never leaves its minimum where the latency varies by more than its target of 20 ms. Raise it while the median link queues for under 20 ms and joins wait, and lower it from that signal. First export the limit and the permits' durations as metrics.
2. **Exempt a spectator's own lag from the byte limit:** a socket whose TCP has stalled should neither raise the gateway's level nor close at 6 s. Export the limit's rate and the probe's delay. Test it with a third of the spectators cut off for 10 s.
3. **End a healed gateway's old streams in bulk,** with one message per link. [M] 720,000 such streams took 20 to 40 s to end, and the hosts' outboxes grew from 53 MB to 6.6 GB meanwhile. [I] Their commits took about a fifth of the hosts' from 444 on.
4. **Evict no running host during a mass rejoin** unless its gateways wait for over 1 s. A surge protects hosts for 5 s, and the rejoins last 20.
5. **Detect a zone's outage sooner.** Detection is 0.6 s of the median pause of 0.9 s. Several machines of one zone that fall silent together are evidence after 300 ms, which would put 99% within 1.2 s.
6. **Spread a set's leaderships in a surge,** or when its leader's links queue, and not only at 60% of a core.
7. **Fewer packets** are the only way to 61 cores: room affinity and longer rounds for spectators ([fleet-packets.md](fleet-packets.md)). A store should also block once per period instead of twice.
