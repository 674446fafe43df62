# Takeovers and evictions in the full-fleet run of cd6b152e

The run's figures are in [fleet-deploy.md](fleet-deploy.md). **[M]** is measured, and **[I]** is inferred from data or code. Times are seconds of the run.
The cut began at 415.8. **No change below has run on a fleet.**

**Method.** A gateway logs one closed room per second. That room's ID gives its shard, and rendezvous hashing gives the host that took it over.

## The cut closed 10,044 sockets of the other zones, against 33

[M] Of 495,253 streams of the other zones' gateways that lost their owner, 16,401 never resumed. Of the others, 88% resumed within 1.2 s, against 94% in [the previous run](fleet-recovery.md).

[M] **Two host machines had nearly all of the closes.** Of the 184 rooms that were logged last, 127 belonged on machine 44 and 57 on machine 40. Those two had 1,284 of the 1,287 acquisitions that took over 1 s.

| Machine | Rooms before | Taken over | Acquisitions over 1 s | Why [I] |
|---|---|---|---|---|
| Most | About 11,000 | 4,300 to 7,000 | None | |
| 41 | 10,306 | 10,810 | None | As 40, on a faster machine |
| 40 | 10,672 | **11,182** | 444 | The takeover undid the deploy |
| 44 | 0 | 7,460 | 840 | A weak machine, just back in service |

**The takeover undid the deploy.** [I] A deploy moves a host's rooms to the few hosts that have just restarted. Those rooms still hash to their first host, so a takeover returned them all to it.
The deploy went round the machines in order, so zone c held the rooms of the first machines of zone a. [M] Every takeover after the deploy was that uneven:

| Period | 318 to 326 | 379 to 414 | The cut | 434 to 444 | 444 to 454 | 469 to 479 |
|---|---|---|---|---|---|---|
| Rooms that the median host acquired | 44 | 30 | 958 | 53 | 152 | 48 |
| The busiest host | 1,250 | 590 | 2,320 | 610 | 965 | 866 |

This is not new. [I] The previous run had it too, and its fullest machines happened to be fast. Its snapshots were not compared.

**The weak machine.** [M] Machine 44 had been evicted at 136 and at 319, and returned at 400.6. From 434 to 444 it used 3.2 cores for 7,400 rooms, where machine 47 used 3.0 for 16,700.
[I] Load shedding gives a returning host its rooms over 30 s, but a takeover gave it a full share at once.

**Wrong guesses.** [M] The logged rooms were spread over all twelve replica sets, no store led over 7 shards after the cut, and no store's round took over 256 ms. So neither slow stores nor the changes to leaderships had a part.
Gateways learned of 85% of the losses within 0.6 s, against 61%, so the new detection of a silent zone worked. Whether the change to the loops' period cost the two machines CPU time is not shown.

### Changes

| Change | Test | Before; after [M] |
|---|---|---|
| The lost owner's incarnation selects the order of the hosts in a takeover | `TestTakeoverAfterADeploySpreadsOverAllHosts` | The first target gets 473 of about 540 rooms, and 1,281 sockets close; the busiest gets 58, and none closes |
| A host that has left service twice has half the weight, until it has had no fault for 20 minutes. A zone's outage is exempt. | `TestRelapsedHostGetsHalfAShareOfATakeover` | As many rooms as the others; 133 against a mean of 274 |

The first test limits each host to 120 kB/s. At 75 kB/s the closes were 1,826 and 0, and at 45 kB/s, which is too little for an even takeover too, 2,852 and 2,234.

[I] In this cut, machines 40 and 44 would have got about 6,300 and 3,200 rooms. [M] Six machines took 6,200 to 7,000 without an acquisition over 1 s. **But most machines would get a third more than they did,** so closes remain possible.

**Cost.** A room that has been taken over is no longer on the host that a new stream asks first, so its joins get a redirect. That was already so after a deploy, and once the failed host had returned.
Nodes of 0.5.0 choose the old host. Two hosts then try to acquire the room, and the loser redirects.

**Rejected on paper:** more targets per drain. A deploy has few restarted hosts at a time, and moving rooms to others would move them twice.

### A bug that the new placement uncovered

Seed 9 of `TestHostsReadSpilledOutputDuringFaults` showed a cursor after its peer had left. A host refuses a gateway's presence values for sockets whose close that gateway has not acknowledged,
but it looked for those closes only in the outbox. A close that had been sent into a partition and then spilled was missed. The stream now keeps such closes until they are acknowledged.

## Closes while the clients connected

[M] 1,382 of the 1,395 logged rooms were in one replica set: stores 27, 20 and 6. They were degraded in that order, at 4.2, 5.0 and 5.4, and the closes lasted from 15 to 39.
Store 6 then led the set. In that phase it served 37,000 acquisitions and sent 2.2 GB, where most stores served 12,000 and sent 0.7 GB. It had two idle cores, and none of its rounds took 512 ms.
[I] Its network was full at about 60 MB/s, so commits queued on the hosts. Nothing moved a shard from one degraded store to another. The set of stores 5, 16 and 32 had the same cascade, with few closes.

**Change.** If a shard has only degraded stores, the controller spreads the leaderships over them, and a faulty leader makes that transfer. [M] Closes in 18 s, with two seeds of `overloadReplicaSet`:

| The three stores' bandwidth (kB/s) | Before | After |
|---|---|---|
| 1,500, 1,500, 1,500 | 80, 60 | 0, 0 |
| 1,400, 800, 1,600 | 97, 148 | 0, 1 |
| 1,200, 700, 1,600 | 138, 125 | 2, 4 |
| 700, 1,200, 1,600 | 145, 23 | 15, 0 |
| 900, 1,100, 1,300 | 92, 39 | 68, **51** |
| 1,000, 1,000, 1,300 | 77, 97 | 58, 66 |

**In the last two rows the bug remains.** Some shards there have no leader for over 10 s, before and after the change. [I] Their votes wait behind the other shards' entries. The fleet showed no such gap.
Stores 20 and 27 lacked 1.0 and 1.9 cores, so it is not shown that they could have borne their shares.

**Wrong guess: that concentrated leaderships are the cause.** Store 27 did lead all twelve shards at first, but the simulated cascade is the same with leaders that begin spread.

## Closes after the heal

| Closes [M] | When [M] | Cause [I] |
|---|---|---|
| 1,244 handoff timeouts | 434 to 443, with no eviction. Of 117 lost links, 69 led to machine 44 and 25 to machine 40. Both had 0.2 idle cores. | The rejoins overloaded the machines that the cut had overfilled. Their confirmations came late. |
| 1,044 stall timeouts and 520 handoff timeouts | Mostly 444 and 445, after machines 60 and 42 were evicted. 121 and 162 gateways had waited for one host of each. Machine 42 had 20,772 rooms. | Frames had waited for over 2 s when the handoff began, which closes them at once. The rule for a mass join had postponed these evictions until the heartbeats stopped. |
| 3,130 handoff timeouts | 471 to 473, after machine 58 was evicted with 17,032 rooms. One of its hosts had been silent for 950 ms. | The final read is a surge, which raises the host timeout to 0.9 s. Machine 61 then took 1,591 rooms, of which 402 needed over 512 ms. |

[M] **Load shedding gave no order from the cut to the end.** Machines 40 to 42 kept 21,000 rooms each, while the healed zone's machines had at most 10 at 434, and 1,753 at 469.
[I] Shedding is suspended for 30 s after a widespread partition, and during each surge or stall. So the fullest machines met the rejoins with twice their usual rooms, beside 17 idle machines.
The two changes above remove the excess over the other survivors and spread the later takeovers. They do not use the idle zone. These closes were not simulated.

## Were the evictions needed?

[M] The 63 evictions of the deploy were eleven events on nine machines, because all hosts of a machine leave together.

| Evidence for the first host | Events |
|---|---|
| Its links queued for over 200 ms | 5 |
| No heartbeat for 300 to 550 ms | 4 |
| 15 and 37 gateways waited for it, with 90 and 23 ms of delay | 2 |

The median of those machines lacked 0.95 cores to steal time, against 0.49 for the others. Only four sockets closed in the deploy outside gateway machine 104.
[I] So the evictions found real stalls, and cost only pauses. Whether each stall would have ended within the deadline cannot be known. The last two are the least certain.

[M] Before the cut, 21 of the 51 host machines had a degraded host at some time, and 13 of them repeatedly. Those 13 lacked 1.0 cores, against 0.41 for the 30 that were never degraded.
So 25 to 50 degraded hosts were four to eight machines, mostly the same ones. [I] The diagnosis is right, and the remedy is too coarse: a machine with half of its capacity gets either no rooms or a full share.
[M] Four machines of the other zones had no room after the cut, and three more had few hosts in service, which gave the rest 23% more to take over. The detection was not changed.

## What to build next

[A later entry](takeover-packets.md) has the results of items 2 to 5.

1. **Weigh hosts by measured capacity:** rooms per core of their machine, including steal time. A weak machine would then stay in service with a share that it can bear, and half the weight would be unnecessary.
2. **Fill a healed zone before its clients have rejoined.** Shed the idle rooms of the fullest machines at once, and prefer empty hosts in a takeover. Today 17 machines stay idle for a minute.
3. **Redirect a takeover that a host cannot finish.** A host with a backlog of acquisitions could refuse further attaches, so that gateways try the next host within the deadline.
4. **Reconsider the evictions that a mass join postpones.** Machines 42 and 60 were evicted anyway, after their frames had expired, and machine 44 closed sockets for 9 s in service.
5. **Degrade no further store of a replica set** whose delay began with another's shards, and elect leaders while interfaces are full.
