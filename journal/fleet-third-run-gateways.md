# The gateways in the third fleet run

**[M]** is measured, and **[I]** is inferred. Times are seconds of the run, whose figures are in [the fleet's deploy](fleet-deploy.md). No gateway machine was badly starved, so the run says nothing about such a one.

## The deploy's two closes

[M] Both were `handoff_frame` closes at 299.3, on gateways without unusual steal time. At 296.4 the controller degraded ten hosts at once, while the deploy drained others.
It evicted the six hosts of machine 64 at 297.3, and those of machine 63 at 298.9. [I] The two frames waited through both takeovers, or through a move and a takeover. The gateways were right to close them.

## 288,000 transfers

[M] From 62 to 379, loops on 55 machines rose to `transfer_sessions` 711 times. Their measured delay then had a median of 1.3 ms, and exceeded 50 ms only 20 times.
147,000 sockets transferred in the deploy, and gateways refused 1,250 attempts in it as late.

Steal time now only lowers the delay at which transfers begin, from 250 to 50 ms. [I] That removes most of them, but the logs do not show whether a delay followed later in an episode.
The simulated gateway that steal time warns still closes nothing at 45% of its packets, in four seeds. That was measured together with [mirrors](link-mirrors.md).

## P5

[M] The generators kept 66 reports of the small rooms. They come from 11 generator machines, 47 from three of them, and name 36 gateway machines, none more than five times.
[I] So they are the generators' routes. The one report of a busy room is the servers' fault, and belongs to the next section.

## Replays

[M] 327,997 sockets got a replay. 195 were refused because the tail was trimmed, 169 because the replay was too large, and 3 for unlogged output. On one traced host, a replay averaged under 2 kB.

## The busy rooms' closes and recovery

[M] From 440 to 451, two of the ten busy rooms closed about 770 sockets: `hot-0`, and to a small part `hot-9`. Editors closed for a frame that had waited 9.25 s, and then all the room's sockets
on some gateways, for `room_progress`. [I] Their rejoins made the recovery 21 s, against 12 s for the small rooms.

[I] `hot-0` was on host 69-5, whose eviction at 450.3 ended it. [M] From 434 to 444:

| | Machine 69 | A faster machine (43) |
|---|---|---|
| Idle cores; stolen cores | 0.3; 0.7 | |
| Time per turn, on hosts without a busy room | About 0.48 ms | About 0.13 ms |
| Mean commit | About 100 ms | 32 ms |
| Turns beyond those of the machine's other hosts | About 1,900 | About 2,800 |

No commit of that host took over 1 s, and it made no unusual loads. Editors on several gateways received nothing for 5 s. The controller twice said that the host "stays in service for lack of others".
**No room moved for 30 s after the heal, although the hosts of the healed zone were empty.**

[I] The room needed 200 edits per second, plus 1,600 closes and as many joins, and got about 190 turns per second. Its turns are charged in wall time, so one preempted turn puts a gateway
several rounds behind, and a round of 180 gateways then takes seconds.

**Wrong guess: that batches of 4 ms limit the room, because each also waits for a slow loop.** A build that let batches grow to that wait, up to 25 ms, gained nothing. One host shared a core with 12 busy processes,
on a shared machine, and had a room with 200 edits per second of 250 us. The room's p99 was 0.52, 0.93 and 2.6 s before, and 0.61, 3.7 and 1.7 s after, in alternating runs.
The worker's own share of the core was the limit. The change was dropped, and **these closes are not fixed.**

## What to build next

1. Move a room whose events have waited for seconds to an idle host, also during a surge. One move would have relieved this room.
2. Charge senders for a turn's CPU time instead of its wall time, so that a preemption delays no gateway by rounds.
3. Do not drain ten degraded hosts at once beside a deploy, if their targets then stall.

The generator now counts closes by reason, and a gateway logs its wait for confirmations after a stall.
