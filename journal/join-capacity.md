# Rejoining at the cluster's capacity

**Problem.** On the full fleet, a zone's clients needed 30 s to rejoin on machines with idle cores, and its cut closed 33 sockets of the other zones.
[The analysis](fleet-recovery.md) proposed six changes. **None of the following has run on a fleet.** Simulated figures are one seed unless they say otherwise.

`applyFleetLatencies` gives each link 1 to 12 ms per direction and each sync 1 to 30 ms. A join then takes about 150 ms, and a gateway serves 162 per second, against the fleet's 180 to 200.
**A finding on the way:** `startSeededCluster` ignores the `networkLatency` of its shape, so the earlier zone tests ran at 0.05 to 0.3 ms, and not at the 1 to 8 ms that they name. It now applies that latency, and those tests pass unchanged.

## Permits

The limit compared each join with the fastest one, so variance alone held it at its minimum. Package `joinscale` multiplies that minimum by up to four, from the medians of rounds of joins.
Three gateways get 9,000 joins beside edits:

| Bottleneck | Joins per second, before | After | p99 of edits (ms), before | After |
|---|---|---|---|---|
| None | 487 | 1,528 | 137 | 137 |
| All host machines, at 500 writes per second | 431 | 1,237 | 154 | 166 |
| The same at 350 | 400 | 713 | 164 | 199 |
| One host machine of twelve, at 350 | 478 | 1,033 | 147 | 213 |
| Stores, at 1,200 | 406 | 959 | 150 | 184 |
| Gateways, at 2,000 | 456 | 1,085 | 532 | 532 |

Edits pay up to 65 ms. One slow host machine does not lower the scale. Only the cooldown of its permits protects it, so a fleet's weakest machine is the main risk.

**Rejected on paper:** taking the base duration anew whenever the scale returns to 1. Each gateway would then accept the queue that the others have built.

**The slowest gateway then decides.** With one of the three limited by its links, all joins took 18.5 s. It now refuses its backlog after 5 s instead of 10, and they take 14.7 s. With all three limited, the time is unchanged.
The first two versions judged the gateway by the permits' own samples. They refused joins a second after a queue had ended, because few permits end during a cooldown. It now uses the links' current delay.

`BenchmarkZoneHealWithFleetLatencies` heals a zone with 4,000 rejoins per gateway, as on the fleet. 99.9% of the sockets were back after 18.5 s before, and after 6.6 s now. Its machines have unlimited capacity, so that is a lower bound.

### Real processes

The builds differ only in the scale and the early refusal. They alternated on four cores of a machine with a load average of 45, two for servers and two for generators, or all four shared in `host-crash`.

| Workload | Before | After |
|---|---|---|
| `rejoin-storm`: p99 of steady rooms (ms); joins | 150, 176; 25,407, 22,519 | 180, 150; 23,198, 33,486 |
| `overload-3x`, here about 4.5 times the capacity: closes | 616, 656, 723 | 907, 743, 463 |
| Its runs that violated P5 | 0 of 3 | **2 of 3,** at 10.6 and 11.4 s |
| `host-crash`: closes | 19,230, 25,584, 8,084 | 20,492, 10,358 |
| Its runs that violated P5 | 0 of 3 | **2 of 2,** at 2.22 and 2.57 s, in 1 and 40 rooms |

Both workloads had such violations before ([overload](cpu-shortage.md#edits-at-three-times-the-capacity), [crash](takeover-margin.md#a-takeover-that-lacks-cpu-time)).
**Four of five runs against none of six is unexplained, and must be repeated on idle cores.** No mechanism was found: in the second `host-crash`, which logged the scale, that was 1 in 62 of the 64 last rounds and 1.25 in the others.
Its violations arose in the takeover, before any join had waited for 5 s. That run also had 1,513 failed dials, against at most one in the others.

## A silent zone

Of about 1,740 streams per seed, with three seeds, and hosts that have recently paused for up to 250 ms:

| A silent zone's hosts are evicted at a heartbeat age of | Resumed within 1 s | A partition between two zones |
|---|---|---|
| Over 500 ms plus the extensions, as before | 91.2 to 95.1% | No eviction |
| 350 ms | 98.8 to 99.5% | **Evicts a zone's hosts,** 30 ms before their relays connect |
| 450 ms | 97.7 to 98.4% | No eviction in 16 seeds, with little margin |
| **500 ms, without extensions** | 96.5 to 97.9% | No eviction in 16 seeds |

**Wrong guess: that 300 ms of common silence is evidence.** Only a witness in the third zone could tell the two cases apart, and none reports before 400 ms.
With pauses of 200 to 350 ms, 19 to 35 streams took over 1.2 s before, and none after. **If the active controller is in the cut zone, nothing is gained:** 3 to 17% take over 1.2 s, also with 350 ms.

## Evictions in a mass join

The controller recognizes a mass join by the gateways' socket counts. One host machine of six gets 200 to 320 writes per second during one, in 20 runs per cell.

| Further time for which frames must have waited | A fault of 0.8 s: runs with an eviction | A lasting fault: runs with closes |
|---|---|---|
| None, as before | 7 | 0 |
| 0.6 s | 10 | 0 |
| **1 s** | 4 | 0 |
| 1.5 s | 0 | 2 |
| 3 s | 0 | 3 |

**Wrong guess: that a host without lagging links can be left to drain.** Its sockets then closed for the handoff deadline, probably in its planned moves. The gain is therefore small. The simulator's stores are fast, so its needless evictions closed nothing.

**The first version also spared a host whose turns wait for a core.** Its backlog grows meanwhile, and the slowest edit of `TestHostWhoseTurnsWaitForACoreIsReplacedInTime` rose from 1.3 to 1.7 s. The rule now covers only the queues of links.

## Spectators

A third of 180 spectators are cut off for 10 s. Before, 27 closed on their return and the gateway reached `close_sockets`. Now none closes. The level still reaches `transfer_sessions`, from the real queue of their backlog.
Writing that backlog without a quota was rejected on paper, because that burst is what starts the limit.

## Leaderships

A mass join spreads concentrated leaderships: the busiest of three stores leads at most 7 of 19 shards after 4 s, instead of all.
Spreading on a leader's link delay was not built. That delay would end with the spread, and the set would concentrate again.

**Two degraded stores and a starved third** were simulated in 75 combinations of delays of 100 to 500 ms, jitter, pauses and lists of faulty stores. No gap without a leader exceeded 1.3 s.
But if the degraded stores were slow too, they took turns, and each reset its backoff during the other's leadership. Such a leadership now extends the failure window.
That case had no leader for 10.3 of 30 s before and 7.2 s after, and then 28 against 16 terms in two minutes.

## Not built: ending old streams in bulk

An end's `Attach` and `Detach` are at most a fifth of [a rejoin's writes](admission.md#rejoins-after-a-zone-heals). Its turn, its commit and its broadcast would remain, so faster ends would compete with the joins in the same seconds.
Today they get an eighth of a healed gateway's permits while joins wait. The growth of the hosts' outboxes remains open. This is an estimate, and was not simulated.
