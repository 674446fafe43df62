# The deploy's closes in the fourth fleet run

**[M]** is measured, and **[I]** is inferred. Times are seconds of the run of f34c4fb2, which [the fleet's deploy](fleet-deploy.md) describes. No fleet has run the two fixes below.

## One room, for two seconds

[M] All 40 closes at a deadline in the deploy were `handoff_frame` closes in one busy room, `hot-9`. No small room had one.
Clients of the busy rooms saw 42 closes: 29 editors of that room, 12 failed transfers, and one more on the starved generator machine.

| Time | Measured |
|---|---|
| 258 to 261 | The probe's median round trip to machine 82 rose from 7 ms to between 46 and 80 ms. Its six hosts were degraded at 259.9 to 260.3. |
| 261 to 264 | That to machine 45 was 26 to 37 ms. Its hosts were degraded from 262.4 on, and evicted at 263.6. |
| About 261 to 264.3 | The room made 68 edits in one interval of 2 s, instead of 400. Its epoch rose three times. |
| 262.94 to 263.08 | 28 of its 50 editors closed. |
| 263.7 to 264.8 | 12 more connections closed. Several gateways were at `transfer_sessions` then. |

[M] The handoffs themselves were timely: no stream's pause in the whole deploy exceeded 1 s. No surviving host process measured a commit above 0.52 s.

[I] The room left degraded machine 82 without its cache, arrived on machine 45, and lost that owner too. No log names a room's hosts, and the deploy's restarts reset the counters of several candidates.

## Cause 1: a load for each sender

[M] In the simulator, such a room without a cache made 16 loads in a row before every editor had an answer. Each read 64 KiB forward from the record of one sender's socket or session,
and first waited for the previous sender's commit. That is two round trips to the store for each load, and 85 ms with a round trip of 40 ms.

[I] That explains why 22 editors survived. The room was serving, one editor at a time, and its broadcasts do not extend the deadline on a gateway that has had no answer.

An instance's second miss of such a record now loads up to 1 MiB of them at once. The simulated room has 50 editors and 4,950 spectators on 60 gateways, and one seed ran for each figure:

| Case, with a round trip of 70 ms between hosts and stores | Before | After |
|---|---|---|
| A crash of the owner, in two variants of the test | 24; 27 closes | 0; 0. The longest edit took 1.15; 1.49 s. |
| A move from a degraded host | No close, and a longest edit of 1.77 s | No close, and 0.62 s |
| Loads for 50 senders in the worst order, without a cluster | 44 | At most 4 |

| Other option | Verdict |
|---|---|
| A degraded host copies the cache of a busy room | Not tried. It does nothing for a takeover, and keeps the room on a bad network for longer. |
| Every miss doubles the page | Not tried. Random reads of a large room would load 1 MiB each. |
| Prefetch at the first miss | Not tried. A large room that wakes for one frame would load all its sockets. |

## Cause 2: a transfer's open had the handoff deadline

[M] A role test shows that the new gateway closed a transfer's second connection after 1.9 s, if its open overlapped a handoff. The open stays in the stream, so it still commits,
and its rebind ends the old connection too. The client then reports `the transfer failed after its rebind`.

[I] Those are the 12 spectators: their number and times match the later closes. They had sent nothing, and would have stayed open without the transfer.

That open now has the 10 s of any join. Its client keeps the old connection meanwhile, so the shorter deadline protected nobody.

## Wrong guesses

- That the room delivered nothing for 3 s. The closed editors were those whose gateways had no answer, while others got broadcasts.
- That the transfers had a cause of their own, such as a slow route. They were in the same second as the editors' closes.

## Mirrors

[M] Five gateways on four machines mirrored during the deploy, each on all its links at once. Three stopped after 19 to 217 s.
The two on machine 119 never fell below `refuse_joins`, so they mirrored until the run ended, on fewer links as hosts restarted. None of the five closed a socket for a deadline in the deploy.

| Gateway | Stolen cores of its machine | Sockets at the deploy's start; end | Mean wait for a commit (ms) | Cores |
|---|---|---|---|---|
| Median of all | 0.18 | 12,286; 12,361 | 29 | 0.25 |
| 100-0 | 0.11 | 12,360; 7,367 | 40 | 0.26 |
| 119-0 | 1.74 | 4,928; 2,511 | 61 | 0.23 |
| 119-1 | 1.74 | 5,821; 3,180 | 61 | 0.23 |
| 130-1 | 1.99 | 84; 236 | 54 | 0.15 |
| 151-1 | 1.30 | 2,379; 3,623 | 50 | 0.16 |

[I] Mirrors start, stop and do no visible harm. **The run does not show that they saved a socket:** the starved gateways had few sockets, and no metric counts the copies that arrived first.
Hosts count no forwarded bytes either, so that cost is unknown. Gateway 130-1 mirrored 300 links for fewer than 250 sockets.

## What remains

- A room with over about 10,000 sockets has more than 1 MiB of records, and senders beyond those still need a load each. So do edits of scattered keys in a large room.
- A transfer still loses its socket if the new gateway loses the room's owner for 2 s, or waits 10 s, and the open then commits.
- The two closes of the [third run](fleet-third-run-gateways.md) were in a small room, so neither fix applies to them.
- Machine 45 was evicted at 190.9, returned to service 23 to 33 s later, and was evicted again.
