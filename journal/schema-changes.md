# Migrating in steps, and reverting a schema

**Problem.** A `Migrate` above 16 MiB [made its room unusable](bugs/migration-above-16-mib-makes-room-unusable.md). A build with a higher schema could not be a canary,
and after a rollback even the rooms that it had only opened were lost to the old build. The riskiest deploy was thus the one without a way back.

**Design.** A step is the [turn of a migration](migration-turns.md) that leaves a cursor in the object's record (`internal/engine/conversion.go`). A revert is a series of such turns over all objects,
which a canary host runs instead of the room's events before the room leaves (`internal/host/move_reversion.go`). The rejected options were reasoned, not built, unless they have numbers.

## Steps

| Question | Chosen | Rejected |
|---|---|---|
| What do handlers see meanwhile? | Nothing: the room's events wait. | Running them between steps: every handler would have to read both formats, which users could already do with alarms. |
| Why do sockets stay open? | The host tells each gateway of each committed step, and that restarts the deadlines. Without progress, they apply as before. | Closing at 2 or 10 s: the client would rejoin, and wait for the same steps. Suspending the deadlines: a host that stalls mid-migration would hold its clients. |
| Who continues after a crash? | The next event that needs the object, which a gateway resends. | A timer: it would need its own retries, and a partly converted object harms nobody while it is unused. |
| What happens below format 6? | All steps share one turn. | Storing the cursor: a host of 0.5.0 would take the object for converted. |
| What does an abort do to an unfinished migration? | `RevertStep` gets its cursor as `End`. | Finishing it first, which is simpler for `RevertStep`: a failing `MigrateStep` is the likeliest reason for the abort. |

## Finding the rooms

An abort must find every room with the higher schema, also those that no host has any more.

| Option | Verdict |
|---|---|
| Scan all headers | Its cost grows with the cluster's rooms, not the cohort's, and so does that of each count. |
| An index by schema in the stores | A new kind of replicated state, with its snapshots, repairs and format. |
| Canary hosts never release such a room | A long rollout fills them with idle rooms, and one regular host that acquires and refuses a room would still release it. |
| Revert before each release | A large room would migrate at each visit. |
| **Transfer it to a reserved owner** | Chosen. The owner index already lists and counts rooms by owner, and leaders already activate the rooms of an owner that the view lacks. They only skip this one while the rollout runs. |

Stores count the rooms whose owner is no regular host. A room thus stays in the count while it passes from a canary host to a removed one, to the reserved owner and back,
whereas a sum of the hosts' reports would be zero just after a crash. A canary host of any build may take a room that no regular host reads, so a corrected `RevertStep` needs no rollout.

The first version kept `erase` from pruning an empty room of the reserved owner, because only a room without an owner could be pruned.

## How many rooms revert at once

The first version let the drain's limit of 512 rooms per host apply. Each revert rewrites its room, and transfers waited behind those writes in the stores: 0.6 s on average, and sockets closed.
The same abort without a schema took 1.0 s and closed none.

The real runs abort a cohort of 100% under `studio`, as [below](#measurements). The simulated ones revert 200 rooms of 40 KB while each store's network has 2 MiB/s. There, a link delay of 40 ms
degrades a store, and the changes of leaders that follow are what closes sockets.

| Limit per canary host | Real: closed sockets of 13,057; until no room is left | Simulated: seeds that close a socket |
|---|---|---|
| 512 | 130 to 2,137 in five runs, three of which also exceeded the pause limit; 4.2 to 8.4 s | 5 of 5 |
| 16, and the transfer only after the last commit | 0; 5.7 s (one run) | 5 of 5 |
| `flow.ConcurrencyLimit` from 2, with a target of 100 ms, and a sample per commit | | 5 of 10 |
| The same, with 20 ms | 0; 7.6 s (one run) | 4 of 16 |
| The same, with one sample per room: its slowest commit | | 4 of 16 |
| 1 | | 0 of 12 |
| From 1, growing while a room's slowest commit takes under 50 ms | 0; 9.9 s (one run) | 0 of 16 |
| The same, under 50 ms above the fastest transfer or revert | | 4 of 16 |
| **The same, under 50 ms above the host's fastest commit** | See below | 0 of 16 |

The wrong guess was that the reverts' own fastest commit could be the baseline. It already includes the time to send a room, so the limit grew into a standing queue.
An absolute limit would instead keep a cluster with slow disks at one room at a time. The chosen rule trades the abort's speed for the other rooms' latency, and a large room delays those behind it.

The simulated test was wrong at first: its 1,000 edits per second delayed the links by up to 2.4 s without any abort. It now sends one edit per room. All figures above are from that version.

## Restarts during a long conversion

Steps restarted the deadlines of frames, but not two limits of a shutdown. Real processes showed both, with one room whose steps slept for 0.5 s.

| Restart | Before | Change |
|---|---|---|
| A gateway | The rebind waited behind the steps, so `roomd.v1` sockets closed with 1012 after 10 s. | The gateway asks after the last step, and its drain waits for up to 10 minutes. A conversion of 19 s then closed no socket, in either direction. |
| A canary host in a revert | It exited 1 after 25 s, because no room had moved. | A committed step counts as progress, for up to 10 minutes, unless an earlier attempt has failed. |

A longer `timeout_ms` would not suffice: a client abandons an attempt after 25 s, and that attempt later takes the socket. This still happens if a conversion of over 25 s begins
between the request and the rebind. The client then resumes. Running rebinds between steps would avoid that, but would reorder a stream's events; it was not tried.

## Measurements

[Performance](../docs/performance.md#schema-changes) has the figures. Each cluster had 3 stores, 2 gateways, 2 controllers, 2 or 3 regular hosts and 2 canary hosts, as processes on 3 CPUs of a busy machine.

**The large room** has the type of `internal/lab/schemaroom`, whose handlers and steps fail on any value with the wrong schema. One socket edited it every 20 ms, another was idle, and a third edited another room.
After the abort, the canary hosts were killed, and the idle socket had a regular host verify every entry. A canary host's peak memory was 200 to 260 MB, against 49 MB when idle.
All but one of these runs preceded the limit on concurrent reverts, which does not affect a single room.

**The cohorts** ran a whiteboard whose steps rewrite each value unchanged, under `bench --workload studio --duration 16s`, which checks every promise. `rollout status` was polled every 0.1 to 0.3 s.
The panicking build was aborted automatically 0.5 to 0.8 s after `rollout start`. Without the limit on concurrent reverts, its rooms had returned after 1.1 to 2.0 s, and 20 to 33 sockets had closed,
so the limit costs such a build about a second. The correct build was aborted 5 s after `start`. Its edits had a p99 of 0.48 to 0.68 s, and the one closed socket was not traced.

The script that showed the first problem, a rolling restart with a 20 MB room, passes with `MigrateStep`.

## Not done

- A schema that a rolling restart or `finish` has put in service cannot be reverted, because nothing tracks its rooms.
- `rollout start` cannot know whether a `RevertStep` is correct, or was written for an earlier schema.
- The migrations after `rollout start` are paced only like the constructions after any move. They closed no socket here, but raise the latency of edits while the stores are saturated.
- `check` knows nothing of steps, so it reports a long conversion as a violation of the pause limit. Clients cannot observe steps, and the whiteboard, whose histories it checks, has no `MigrateStep`. docs/benchmarking.md states that limit.
