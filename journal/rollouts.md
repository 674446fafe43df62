# Rollouts

## Problem

A host of a new build took whatever rooms placement and shedding gave it: none for 45 s, then 78 at once, and later it lost them again. One such host raised the
schema of 68 of 300 boards, and the rollback took all 68 offline. While rooms panicked on every edit, `status` said "No problems".

The goal is that a bad build reaches only its cohort, is rolled back within 10 s of its first failures, closes no other socket and loses no acknowledged edit.

## How a canary host starts

Only the last option was built. The others were rejected by reasoning.

| Option | Objection |
|---|---|
| Every unknown build is a canary | It breaks the plain rolling restart. |
| `rollout start --build ID` before the hosts start | The controller does not know the build's schemas yet, so the command cannot refuse. In the wrong order, the hosts take any room. |
| Start the hosts drained | A draining host is not ready, `undrain` would expose it to every room, and gateways do not dial it in advance. |
| **`host --canary`** | The operator can forget the flag on the first host. |

The first version made every host of the rollout's build a canary, with or without the flag. That is dangerous on Kubernetes: if an operator changes the hosts' tag before `finish`, the new
pods are ready, so the Deployment stops every regular host, and no host takes the rooms outside the cohort. Such a host is now not admitted, which stalls the Deployment.
The first version also ignored the flag for the last finished build. After a rollback by restart, a second canary of that build would have taken any room.

## Placement

The view has the rollout and a flag per host, and `PlaceRoom` has two pools. Gateways, drains and the stores' activations all use that function, so none of them needed a change.
The enforcement is asymmetric. A canary refuses a room outside its cohort, but a regular host accepts any room and then hands a room of the cohort on. If regular hosts
refused as well, a full or unreachable canary would make its cohort unavailable, and views of different ages could make both sides refuse.

Hosts move the rooms themselves, through the drain's queue, so the controller's work does not depend on rooms, and an abort is one view. Shedding plans each pool separately.

An earlier node would ignore the flag. An earlier store would then ask a canary to run an alarm again and again, and an earlier controller would drop the rollout from the view. Rollouts
therefore need stored format 4, and a canary does not ask for admission below it, which also holds under an earlier controller.

The hash has no salt per build. A corrected build thus meets the rooms in which the last one failed. The cost is that the same rooms are always first.

## The signal

A share of failed turns was rejected: one busy room with bad data produces any share. Every rule counts distinct rooms in a 10 s window. A room is counted in the second of its latest batch,
and is subtracted from its previous second, so a turn needs no table lookup. A host also names up to three failing rooms, so that one room that moves between hosts is not three.

"At least 3 rooms and four times the baseline's share" was the first rule. If 1% of all rooms fail, a cohort of 30 meets it by chance in 0.3% of the windows (Poisson, calculated), and an hour has 360.
`3 + 4 × expected` needs 5 there, which has a probability of 0.002%.

For latency, the time from an event's arrival includes loads and queues, which the rollout's own moves cause. The rule uses the handler's time, without batches that construct an instance.
The median room was rejected too: with `studio`, rooms that only see joins are a large part of the busy rooms, and could hide slow edits.

A failing build was first one of the status's `problems`. The simulator then failed 35 runs, because its probe rooms fail turns on purpose and it waits for a cluster without problems.
An operator's restart script that waits in the same way could never deploy the correction. Failing builds are now `application_problems`, which the text and the page show as problems too.

## Measurements

`bench --workload studio --history` (3,000 rooms, 13,057 sockets, 2,000 edits/s, 30 s) ran against `dev` with 3 regular and 2 canary hosts. All processes and the generator shared 3 CPUs of a busy machine,
so the latencies say little. `rollout start --percent 10` ran 8 s after the warmup began. The panicking build panics on every frame but a cursor, and the slow one sleeps 20 ms there.
Times count from the start of that command. "Empty" is the first `rollout status` without rooms on the canaries, polled every 100 ms.

| Build | Killed with SIGKILL | First failure | Abort | Empty | Sockets closed in the cohort | Others closed |
|---|---|---|---|---|---|---|
| Panics | | 0.11 s | 0.21 s | 0.46 s | 16 | 0 |
| Panics | A regular host and the active controller, right after `start` | 0.14 s | 0.26 s | 0.63 s | 33 | 0 |
| Slow | | | 3.32 s | 3.76 s | 0 | 0 |
| Slow | The same two | | 3.25 s | 3.55 s | 0 | 0 |
| Higher schema | | | Refused | No room moved | 0 | 0 |
| Good | A canary host and the active controller, and 4 s later a regular host | | By the operator | 0.34 s after `abort` | 0 | 0 |

The history checker found no violation in any run, so no acknowledged edit was lost. Each closed socket had sent a frame that panicked. With the good build, the canaries had 299 rooms before and after
the kills. The slow build's cohort waited up to 3.4 s for its edits before the abort.

In a cluster of aa4d36d under load, controllers, stores and hosts were restarted with this build one at a time. No socket closed, a canary stayed unready, and `rollout start` was refused.

## Not done

- `start` refuses a new room type. [Reversible schemas](schema-changes.md) came later.
- A build that ends its process is contained by isolation, but crashes do not count as evidence.
- Idle canary hosts count as hosts in the limits on concurrent drains, evictions and degraded hosts.
- The simulator's general random schedules have no rollouts. `TestSchemaRolloutSeeds` has its own.
