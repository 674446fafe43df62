# A margin for takeovers

## Problem

On 252 machines, the loss of a zone closed 3,798 sockets of the other zones. Its hosts were evicted after 0.6 s, but 60% of the affected streams paused for over 1 s.
A starved store had won four elections. That was the probable cause, and no metric could prove it. In the same run, five machines were evicted although no gateway waited for them.
On one machine, killing a host with 37,000 rooms got a healthy survivor evicted in two of five runs.

## The steps

`TestZoneCutBesideStarvedMachinesLeavesAMargin` cuts off one of three zones, with 9 stores, 36 hosts and about 1,750 affected streams. Its starved store has 450 writes per second.
Its starved hosts and gateway lose 60% of their time. It reads the [metrics](../docs/failure-detection.md#finding-the-slow-step-of-a-takeover) that this work added, so times are bucket bounds. Each row has eight seeds.

| Before any change | Silence of the owner, p99 (s) | Acquisition, p99 (s) | Whole pause, p99 (s) | Seeds with closes |
|---|---|---|---|---|
| No other fault | 1.0 | 0.26 to 0.51 | 1.0 to 1.2 | 0 |
| Starved hosts, or a starved gateway | 1.0 | 0.26 to 0.51 | 1.0 to 1.2 | 0 |
| A starved store | 1.0 to 1.4 | Up to 2 | 1.2 in one seed, 1.8 or more in the others | 7, with up to 3,529 |
| All three | 1.0 to 1.6 | Up to 2 | 1.6 or more | 8, with up to 3,477 |

The silence is the largest step, but has little to give. Up to 0.4 s of it is the age of an idle link's last keepalive, and 0.5 s is the host timeout.
Stores need 0.4 s of that to elect anyway. The acquisition had the waste, and the starved store made both steps late.

## Changes

| Cause | Change |
|---|---|
| A host that had not used a shard since the cut sent its acquisition to the dead leader, and asked for the new one only after up to 240 ms | After a takeover's acquisition, it asks after 40 ms. Without other faults, the acquisition's p99 fell to 0.13 s in all seeds. |
| Every host asked every replica who leads, 25 times per second. That alone is 600 writes per second for the starved store, whose votes and acknowledgments every quorum needed. | A degraded replica is asked only if another one names it, if no other answers, or after 1 s. |
| The starved store won elections, and the rule against transfers during a takeover kept it as the leader for 2 s | It loses between equal logs. With the longer log it must win, and then transfers at once. |
| The silent stores of the zone filled the limit of degraded stores | They have a limit of their own. |
| A link to the degraded store used a relay in the lost zone. A degraded peer gets no race, so the system shard could not commit the eviction for 0.8 s. | An overdue relay tests the direct path at once. |

The first four were measured together, not apart.

| Cumulative; a starved store, or all three faults | Seeds | With a p99 within 1.2 s | With closes |
|---|---|---|---|
| Before | 16 | 1 | 15 |
| The first four changes | 16 | 10 | 1 |
| A later build, where a shard's third replica gets its entries in batches | 40 | 39 | 0 |
| The relay's change | The failed seed, and the 18 of the test | All | 0 |

**Wrong guess.** The relay first looked like a victim of the budget for races, which the zone's dead peers use up. Exempting it from that changed nothing, because its route was never searched.

**Not built.** A shorter host timeout for a whole silent zone would gain at most 0.1 s before the elections end, and would risk false evictions under CPU steal.

## Evictions

**A witness.** A host whose turns wait for a core still confirms on time, so no gateway reported it, and its own report sufficed for an eviction. Gateways now also list the hosts on which
a frame has waited for 0.4 s. A slow room causes that too, so it is never evidence by itself. It is only required in addition. Making the rule tentative instead would have delayed those evictions, and not prevented them.
Gateways of 0.5.0 send no such list, so during their upgrade such a host is degraded and not evicted.

**A takeover's own load.** Survivors have queues and witnesses, so that rule does not protect them. Treating the takeover as a surge was rejected on paper, because a surge
also lengthens the heartbeat timeout, and a zone's hosts fall silent one after another. Instead, the loss of a fifth of all rooms suspends only degradations and evictions for stalls, for 5 s.
The cost is that a second, independent stall in those seconds closes sockets. One run of the kill with 37,000 rooms, on seven server cores, evicted no survivor and closed no socket. Its slowest edit took 1.0 s.

## A takeover that lacks CPU time

On four cores that it shared with its generators, the same kill closed 36,414 of 78,000 sockets before these changes and 55,822 on a later build, in one run each. No survivor was evicted in either.

**The result has two states.** One build closed 28,485 sockets in one run, and none in the next, whose longest pause was 1.7 s. Two single runs therefore show no regression.
That takeover used about 6 s of CPU time: 2.9 in stores, of which 1.25 were checkpoints and compactions, 1.3 in hosts and 1.8 in gateways. Four cores need 1.5 s for that. A log of each sweep showed the rest:

1. Each gateway sent its 13,500 attaches at once. Almost none was answered for 0.6 s, and edits waited behind all of them. In three of four failed runs, that queue also got a store degraded.
2. After 1 s, 10,000 streams per second and gateway were resuming. But most sockets still waited, so the gateway took itself for cut off and began to close.
3. A close costs more than an attach. One gateway's sweeps were 1.3 s apart while it closed 9,000 sockets, and the reconnecting generators took half of the cores.

| Change | Reason |
|---|---|
| The slack for closing omits the sockets that will resume meanwhile, at the measured rate | Step 2 |
| A loop whose waiting sockets would all resume within 10 s is not cut off | Step 2. Without this, two runs still closed 46,000 each: the rate is low at first, and five gateways multiplied the slack. |
| Ticks are up to 50 ms apart while thousands of streams wait and none closes | They were a third of the gateways' CPU time |
| Rooms with recent edits attach before idle ones | Step 1. Alone it did not shorten their pause, because the queues behind the gateway are first in, first out. |
| Idle rooms have a window of 1,024 attaches per loop | Step 1 |

The builds ran side by side on four cores each, on a machine with 32. In the second run, the virtual CPUs waited for 19 s in all.

| Cumulative | Closed sockets | Rooms that violated P5 | Edits after the kill, p50 (ms) |
|---|---|---|---|
| Before | 27,152; 19,963; 25,976 | 4; 25; 36 | No figures |
| The first four changes, not measured apart | 8,493; 601; 0 | 87; 0; 0 | No figure; 2,195; 1,294 |
| **The window** | 3,834; 19,704; 0 | 0; 3; 0 | 195; no figure; 164 |

The window serves edits about eight times sooner. These runs do not show whether it closes fewer sockets or more. **Four cores remain at the limit for 37,000 rooms.**

On a busy machine, two alternating runs each compared the result with 090d79c8, which precedes all changes of this page. That build closed 53,823 and 30,720 sockets, and violated P5 in 216 and 264 rooms.
The result closed 4,277 and 27,169, and violated it in 0 and 5. So the 55,822 above are within the old build's own spread.

**Costs.** A takeover that stops late leaves less time for closing, so some Close frames can miss the 2 s. While many shards do not answer, their attaches fill the window, and other idle rooms get only 2,560 attaches per second and loop.

**Untried.** Postponing checkpoints would save a fifth of the CPU time, but a larger takeover would then reach the store's memory limit, which stops all commits.
