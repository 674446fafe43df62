# Closes, evictions and recovery in the fifth fleet run

**[M]** is measured, and **[I]** is inferred. Times are seconds of the run of 82390cb7, whose figures are in [the fleet's deploy](fleet-deploy.md#the-fifth-run).
The sources are the nodes' logs, the metric snapshots and the probe. Nothing was reproduced or profiled.

**Result.** Most closes followed a stall of a host machine that outlasted the handoff deadline of 2 s before its eviction took effect. No commit is shown to be at fault, and none is reverted.
The fourth run had other machines, with about a third of the steal time on the median gateway machine, so no comparison below isolates a commit.

## The deploy's closes

[M] The gateways logged 788 closes at a deadline: the 785 handoff timeouts and 3 stall timeouts. Three events account for 780, all with the deadline `owner`.

| Time | Closes | [M] Gateways | [M] Probe round trips, median per second | [M] Eviction |
|---|---|---|---|---|
| 150.7 to 151.8 | 502 | 11, on 10 machines | Host machine 48: about 30 ms, then 260 at 149 and 142 at 150 | 48, at 151.6 |
| 261.0 to 262.0 | 229 | Both of machine 171 | Machine 171: 14 to 32 ms, then 687 at 260, and 200 or more until 263. Host machine 85: 139 at 260. | 85, at 260.1 |
| 290.3 to 291.3 | 49 | One of machine 171 | Machine 171: 45 to 136 ms. Host machine 51: 381 at 289. | 51, at 289.3 |
| 112.8 to 290.4 | 8 | Single sockets, with the deadline `handoff_frame` | | Each within about 1 s of one |

**The first event was an eviction that came too late.** [M] Each of the 11 gateways replaced a link to machine 48 between 149.7 and 150.7, ten of them to host 48-4.
Each closed about as many sockets as its replaced links had rooms. The first closes came 0.9 s before the eviction, at which that host had 4.5% loss, a link delay of 234 ms, and 110 waiting gateways.
[I] The last confirmations were at about 148.7. The host's heartbeats continued, and the new links did not confirm their rooms in time.
**Why the controller waited until 151.6 is unknown.** It logs neither when the evidence first appeared nor which [rule](../docs/failure-detection.md#when-the-cause-is-load) postponed the eviction.
One candidate is the `removalBudget`: seven machines had been evicted in the preceding 95 s, the last 10 s earlier, and degradations are charged to it too.

**The other two were takeovers on a starved gateway machine.** [M] Machine 171 had the highest round-trip p99 of all gateway machines. Both of its gateways had been degraded, mirrored and at `transfer_sessions` since 240.
No other gateway closed a socket with the deadline `owner` at those evictions. [I] The takeover's packets came on top of its queue.

## The deploy's evictions

[M] The 60 evictions are all six hosts of ten machines: 44 at 107.8, 60 at 112.8, 49 at 141.8, 48 at 151.6, 82 at 198.6, 86 at 200.0, 63 at 213.0, 50 at 244.6, 85 at 260.1 and 51 at 289.3.
Each began with a host for which 16 to 110 gateways waited. Its links were delayed by 54 to 277 ms, and its turns by at most 47 ms. No machine was evicted twice, and seven of the ten evictions closed at most two sockets.
Four more machines were evicted for that reason between 57 and 88, before the deploy began.

[I] These were short stalls of the machines' packet paths, and not of the application or the deploy. For the three machines above, the probe saw them too. Nothing points to a store, though the stores were not examined per second.

## Could a commit have a part?

| Commit | [M] | [I] |
|---|---|---|
| d526486b, the wait of broadcasts | It changes only gateways at `limit_output` or above. Eight of the first event's 11 were below that, and closed 430 of its 502 sockets. Gateway machines sent fewer packets than in the fourth run: 1.57 against 1.93 million per second. | Not the cause of the first event. **It may have a part in the 229 closes:** machine 171 had a sudden queue after four quiet seconds, which is the [known cost](gateway-packets.md#steal-time-alone-must-not-delay-edits). Whether its broadcasts were waiting then is not recorded. |
| bb7abd9a, larger batches of closes | No gateway logged over 180 closes at once in the deploy, and the old batch was 250. | Not in the deploy. In the final read, it may have closed sockets whose confirmation was already unread in a buffer. |
| 94cfd026 and 8d3a0c8f, on hosts | Before the deploy, both runs had 0.12 to 0.13 loads per turn. A turn took 146 µs of wall time, against 112 and 92 in the two earlier runs. | No added loads. Steal time can explain the longer turns, but only a benchmark on one machine can exclude these commits. |
| The eviction policy | The controller's code is the same in both runs. | None |

## The final read

[M] It began at 469, and the gateways counted 44,208 closes until 479. Their logs have 38,425 with the deadline `owner`, 36,172 of them from 470.5 to 472.5, and 5,189 with `handoff_frame`.
Another 4,764 were logged after the last snapshot, nearly all with `frame` and until 494. Those were not traced.

| Host machine | [M] Streams on links that gateways dropped as silent, 469 to 473 | [M] Evicted |
|---|---|---|
| 55 | 13,704 | 471.0, after 950 ms without one host's heartbeat |
| 58 | 12,595 | 471.1, likewise |
| 48 | 11,461 | **476.5,** with 168 gateways waiting for one host |
| 52 and 54 | 6,241 | No |

[M] 170 gateways dropped such a link. A gateway's closes correlate with the streams on its lost links (r = 0.75). Machines 55, 58 and 48 lost only 0.3 to 0.5 cores to steal, averaged over those 10 s.
Rooms begin to return to a healed zone only after 30 s, and it held 31,238 of 450,000. The hosts of those five machines had 2,500 to 3,300 rooms each, against a median of 1,700 before the deploy, and 162 of the 306 hosts had under 500.
Hosts ran 1.3 million turns in those 10 s, three times the steady rate, at 353 µs each. The fourth run had 2.3 million at 191 µs, with a similar imbalance.

[I] All generators read at once, and that burst overloaded five full machines for over 2 s. A [surge](../docs/failure-detection.md#when-the-cause-is-load) raises the heartbeat timeout to 0.9 s, which fits the 950 ms.
The first evictions thus came as the deadline expired, and the takeovers fell into the same burst. Machine 48 was probably kept by the budget or the surge rules: its eviction came 5.4 s after the last, and paced evictions are 5 s apart. **Why these five, and not the other full machines, is unknown.**
The burst belongs to the benchmark, but the failure belongs to roomd: an overload should delay reads, and not close idle sockets.

## The recovery

| [M] | Fourth run | Fifth run |
|---|---|---|
| Board clients without a socket at 434; 444; 454; 464 | 384,003; 19,869; 12; 13 | 530,284; 211,547; 20,443; 632 |
| Permits completed from 424 to 434; from 434 to 444 | 463,000; 633,000 | 221,000; 390,000 |
| Mean time for which one was held, in ms | 186; 145 | 258; 230 |
| The median gateway's permit limit at 444 | 28 | 30 |
| Requests that waited for a permit at 444 | 19,055 | 210,841 |
| Gateways that were not ready at 444 | 23 | 39 |
| Refusals for the socket limit | 0 | 222,420, on 63 gateways |
| Hosts evicted from 424 to 454 | 30 | 44 |

[I] The [permits](join-capacity.md) limited the rate: about as many were held 1.6 times as long, which gives the measured 0.62 of the rate from 434 to 444. More permits may not help, because the hosts were slower too, at 450 against 353 µs per turn.
Degraded gateways refused clients and healthy ones filled up, which added retries. That alone is not the cause: the third run reached the socket limit on 56 gateways, and recovered sooner.
[M] No store stood out in the slow acquisitions until 444. Store 9 had half of the 3,165 in the next 10 s.

**The late closes followed a lossy machine that stayed in service.** [M] From 454 to 467, 634 sockets closed with the deadline `owner`, and most of the replaced links with over 30 rooms led to host machine 61.
At 455.4 its hosts lost 6 to 8% of their packets, and were told that they stay "in service for lack of others", although about half of all hosts were nearly empty. It was evicted at 496.6.
[I] The controller's `removalBudget` refused it. That token bucket regains one machine per 20 s, allows a degradation only while half full, and had just been charged for 44 evictions.
**Wrong guess: the limit on degraded hosts.** That is a third of all hosts, and only 33 to 50 were degraded.

## How many gateways let broadcasts wait

**No metric or log record says so.** The bounds come from the logged changes of the overload level, which include the delay at that moment. A delay between two changes is not logged.

| In the deploy, of 180 gateways | Fourth run | Fifth run |
|---|---|---|
| [M] At `limit_output` or above: the mean; at any time | 20; 79 | 61; 146 |
| [M] Rises to that level; those with a delay of 50 ms | 187; 3 | 541; 38 |
| [M] At that level within 10 s of a logged delay of 50 ms: the mean; at any time | 1; 31 | 4.6; 86 |
| [I] Gateways whose broadcasts waited, on average | 20 | **At least 4.6, at most 61** |
| [M] The median generator machine's p99, and the floor's, in ms | 360, 151 | 442, 219 |
| [M] The p99 of all edits over the floor's | 2.98 | 2.36 |

[I] The old rule would have delayed a third of the gateways, and 93% of the rises had no delay that starts the wait now. **The goal, a p99 at the floor, was still not reached.**
Even the lower bound is 2.5% of the gateways, which can set a p99, and 442 ms is close to the wait of 400 ms plus the median of 63. A revert would delay more edits, for an unproven gain on one machine.

## What to build next

1. **Record the missing facts.** Log the time of an eviction's first evidence and the rule that postponed it. Export the gateways' write intervals, and count the broadcasts that waited.
2. **Evict before the handoff deadline.** Simulate machine 48: heartbeats that arrive, 5% loss, and 250 ms of delay for 3 s. Require no close, also during a surge. It caused 502 of the deploy's closes.
3. **Keep confirmations ahead of bulk replies.** First reproduce the final read on one machine with six hosts of 3,000 rooms, and profile it, with 94cfd026 and 8d3a0c8f and without them. Do not pace the benchmark's read instead.
4. **Let the removal budget refill faster in a large fleet, and spend it on the worst machines first,** and return rooms to a healed zone's empty hosts sooner.
5. **Simulate a takeover on a gateway with a sudden queue,** with d526486b and without it. Then try a wait of broadcasts that grows with the measured delay, instead of 400 ms at 50 ms.
