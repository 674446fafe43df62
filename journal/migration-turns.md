# A turn for each migration

**Problem.** A migration ran inside the turn that first loaded its object. When that turn failed, timed out or grew too large, the engine had to reconstruct whose
fault it was: with a size limit per function, a bisection over migrations, up to 20 attempts of `Delete`, and a report to the host before each child's `Migrate`.
[Each fix added a case](failed-migrations.md), and two bugs remained. [`Delete` discarded `OnClose` calls](bugs/delete-discards-unrelated-close-handlers.md), and
[migrations that were slow only together](bugs/migrations-time-out-only-together.md) failed forever. The manual needed sentences such as "After 12 attempts, one finds those of all remaining calls".

**Design.** An event fails only in a transaction without a migration, so whatever fails is itself at fault. A handler that needs a stale object is rolled back,
the event's next turn migrates the object, and the event runs again. `internal/engine/migration_turn.go` has the states and a scenario. No stored format changed.

The rejected options were reasoned, not built, unless a later section has their numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Who remembers the next migration? | The host, as a plan in the queued event. A batch ends with the turn that returns a plan, so the host has it if the migration hangs. | The room's instance: a timeout or a crash discards it. A second kind of event: the queue, the credit and moves would all need to know it, while they already know a repeated event. |
| How does a handler stop? | By an error from the call. The turn is rolled back whatever it does. The host learns of the object first, so a handler that hangs or exits on the error loses no event. | A panic, which was built first: see below. Suspending it, as for a load: its uncommitted writes would have to be set aside, and merged with those of the migration. |
| May a handler ignore a failed migration? | No. Its turn is rolled back. | Treating it like a missing type, which is less code: an `OnClose` that skips a child on any error would commit without its work, where 0.5.0 kept the event. |
| What if `Delete` needs a failed migration? | It fails without effect. `DiscardChild` removes a subtree without running its code. | Deleting, and running `OnClose` later: its object is gone by then. |
| What if a handler closes a socket of a failed child? | The turn runs once more, and stores all closes that it causes. Each then has its own turn. | Storing only the blocked ones: finding them was the 20 attempts. |
| What about a type without `Migrate`? | Its record is rewritten in the handler's turn, while that is below 1 MiB. | A turn for it too: each rollback discards the room's instances, so one schema change of a root would reload every Yjs document once per child. |
| What if `Migrate` uses another stale object? | That migration is a part of the first. | Migrating it first: a child cannot precede its parent, and siblings can use each other. |
| Where do the closes of `Migrate` run? | In later turns. If storing them does not fit, they run with it, and what they need is migrated first where possible. | Always storing them: a `Migrate` that closes 1,024 sockets with the largest attachments worked in 0.5.0. |

A turn that is rolled back before it has created any handle keeps the room's instances. Otherwise each construction after a move, and each first close of a child, would discard all others.

## The cost of restarts

A handler that visits n stale children runs n times, and loads n²/2 objects. An earlier attempt at separate migrations failed on that, with 248 s for 10,000 children.

The error reveals one object per restart, and each restart discards the instances. So a room has one budget for all restarts: 16, or 10 ms in repeated runs, per activation.
Beyond it, a stale object is migrated inline, within the handler's turn. If everything succeeds, that turn commits, as in 0.5.0. If anything fails, nobody has to find out whose fault it was:
the turn is rolled back, each migration that it began gets its own turn, and the event runs again. The same happens just before the turn would time out. `internal/engine/migration_need.go` has the rules.

| Rejected (reasoned, not built) | Why |
|---|---|
| Migrating all objects of the room beyond the budget | A hanging child would stall events that do not use it, as in the first version. |
| Always rolling the inline migrations back, with a budget per room | Each event would still discard the instances, and a handler of 3.5 s would run twice. |
| Migrating inline from the first object | A timeout during an inline migration has no certain cause, so small rooms would lose exact attribution for no gain. |

## Wrong guesses of the second version

It always rolled inline migrations back, as a "dry run", and counted restarts per event. A second model tested it against 0.5.0, with real processes. The last column is one run each.

| Guess | What happened | Now |
|---|---|---|
| A handler that has written nothing has not changed its instance, so a rollback after `OnChildOpen` can keep it. | `OnChildOpen` counted in memory, and the child's `OnOpen` stored the count: five opens stored 9. One-time tickets were refused. | 5 |
| A dry run may last a second. | That included the handler's own time, so a request of 3.5 s advanced by a second per run, and got 504 after 9.25 s. | 200 after 3.51 s |
| The same limit suits full storage. | No other transaction can commit there, so `Delete` of a root with 30 migrations of 50 ms always got 507. | 200 |
| Restarts need a bound only per event. | With a `New` of 300 ms, 100 frames for different children closed their socket after 30 replies and 9.3 s. | 100 replies after 0.3 s |

## Wrong guesses of the first version

A model that had not written the code tested it against 0.5.0, with real processes.

| Guess | What happened |
|---|---|
| A panic is harmless, because a failed load panics too. | A failed load is rare, and a deploy is not. A package-level mutex without `defer` stayed locked, and other rooms timed out until the host restarted. A missing type did the same in alarms. |
| Restarts cost only loads, so each may pay for migrating other objects of the room, 1/16 per wasted load. | With a `New` of 300 ms, a request for 100 children got 504 after 9.3 s. A hanging child that the request did not use stalled it for 5.1 s and isolated the room. |
| A close can wait for its migration like any event. | The socket was open again in that turn, so `Migrate` replaced the client's status with its own. |
| `Delete` can use the budget for migrations. | Beyond the budget, the application could no longer free space. |
| The model's oracle sees each refusal as a reported failure. | A blocked event reports none. A mutant that refused every open of a stale child passed all tests. |

## Measurements

One request that visits 10,000 stale children with a trivial `Migrate`, with one host on three cores. The times are the ranges of three runs, alternating with the first version.

| Room | 0.5.0 | First version | Second version |
|---|---|---|---|
| In the host | 0.13-0.17 s | 0.90-0.99 s | 0.81-0.87 s |
| Isolated | 0.62-0.71 s | 2.8-3.2 s | 3.1-3.4 s |

An isolated room pays a round trip per inline migration, to tell the host its object. At first it got 504 after 9.3 s, because each of 10,000 turns sent the plan's whole stack to the process and back. Now the stack is sent once.
In the second version, the request with a `New` of 300 ms and 100 children took 0.61 s, and the one beside a hanging child 0.01 s (one run each).

The remaining figures are those of the first version. One request after a deploy, on `dev` with one host on three cores. The times are the ranges of three alternating runs. `Migrate` reads and writes one key.

| Stale children that the request visits | 0.5.0 | A turn each |
|---|---|---|
| 1 | 2.1-2.4 ms | 3.1-3.3 ms |
| 1,000 | 14-17 ms | 100-112 ms |
| 10,000, in the order of creation | 0.19-0.20 s | 1.0-1.2 s |
| 10,000, in random order | 0.22-0.23 s | 1.2-1.3 s |
| 10,000, in an isolated room | 0.73-0.83 s | 3.1-3.8 s |
| 5,000, in an isolated room whose handler then exits | 500 after 0.64-0.78 s | 500 after 1.6-2.0 s |
| 20, whose `Migrate` sleeps for 0.4 s | 500 after 5.0-5.4 s | 200 after 8.0 s |

So a trivial migration costs about 0.1 ms instead of 0.02 ms, once per object. A handler's own work before its last stale object, and the `New` of the objects that it uses, repeat with each restart.
If the sum exceeds a client's time limit, the migrations so far stay committed.

With three hosts, a request also got status 200, and each child was migrated once, when its room was moved during ten slow migrations, and when its host was killed during those or during 10,000 trivial ones. That was one run each.

## What else it costs

- A migration commits even if its event fails, so a hanging handler now raises its room's schema.
- Within the budget, each event whose handler gets the error discards the instances, because the handler may have changed them. The first restart repeats the handler's work and `New`, however slow they are.
- A handler that exits or retries on the error costs a crash or a timeout in a healthy deploy. The event's next run migrates inline.
- A turn that times out during or after an inline migration is blamed on its last one, for that event. Finding out would take a second timeout, and sockets close after 9 s. The other migrations commit, so a repeated event gives that one its own turn.
- If full storage refuses a migration, the event migrates inline without a time limit, and commits if it needs no space. That keeps `Delete` of the root working.

## Slow migrations

A model found four bugs of the inline mode on real processes. None lost or repeated an effect. The last column is one run each.

| Case | 0.5.0 | Third version | Now |
|---|---|---|---|
| A request visits 300 children, with 7 ms each in `Migrate` and in the handler | 200 after 4.5 s | 504 after 9.3 s, and another socket closes (3 of 3) | 200 after 4.5 s |
| A request needs 30 migrations of 0.4 s | 500, and other sockets stay open | 504, and another socket closes (3 of 3) | 503, and the other socket stays open after a wait of 8.3 s |
| Two children hang in `Migrate`, and eight of their sockets close | Also affected | Eight timeouts (2 of 2) | Two timeouts |
| A 3 s `Migrate` and a 3 s handler, while other events migrate 20 children before each attempt | Also affected | Five of five attempts fail (2 of 2) | The second attempt succeeds |

Each had a limit or a record in the wrong place.

- **The limit of one second for inline migrations** guessed that an early rollback is cheap. It repeats the handler's work too, so only a turn that is never rolled back matches 0.5.0.
  A turn now continues until its next step would time out. The price is that such a turn wastes up to one timeout, and no longer one second.
- **Nothing limited the sum of an event's turns.** It is now 8.5 s, below the time after which gateways close waiting senders. An event beyond it ends as on full storage, and keeps its migrations.
  The 12 s of the second case cannot fit in a request's 10 s in any design. Letting other events run between the turns was rejected without being built: a stream's watermark covers a prefix, so the frames of the same gateway could not pass.
- **The record of failures was in the instance,** which each timeout discards. The host now keeps those of timeouts and exits, and an object that has failed is never migrated inline.

**Still open.** The limit applies to each event, like the turn timeout. Several such events in a row, or the first timeouts of two hanging children, can still delay a room's other frames beyond their limit.
In the third case, another socket closed once in an isolated room, and stayed open in the host (one run each). `TestConsecutiveHangingMigrationsDelayOtherEventsOnlyBriefly` is an expected failure.

## Longer and reverse migrations

Both fit without a change to the host. A step of a longer migration is a migration turn that stores a cursor in the object's record, and leaves the object stale and at the top of the plan.
Any owner then continues it when an event needs the object. A reverse migration is the same turn for an object whose schema is above the target, which today fails there.
A migration within another one has no turn of its own, so it cannot have steps.
