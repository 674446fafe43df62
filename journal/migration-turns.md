# A turn for each migration

**Problem.** A migration ran inside the turn that first loaded its object. When that turn failed, timed out or grew too large, the engine had to reconstruct whose
fault it was: with a size limit per function, a bisection over migrations, up to 20 attempts of `Delete`, and a report to the host before each child's `Migrate`.
[Each fix added a case](failed-migrations.md), and two bugs remained. [`Delete` discarded `OnClose` calls](bugs/delete-discards-unrelated-close-handlers.md), and
[migrations that were slow only together](bugs/migrations-time-out-only-together.md) failed forever. The manual needed sentences such as "After 12 attempts, one finds those of all remaining calls".

**Design.** A transaction runs either one migration or the handlers of an event, so whatever fails is itself at fault. A handler that needs a stale object is rolled back,
the event's next turn migrates the object, and the event runs again. `internal/engine/migration_turn.go` has the states and a scenario. No stored format changed.

The rejected options were reasoned, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who remembers the next migration? | The host, as a plan in the queued event. A batch ends with the turn that returns a plan, so the host has it if the migration hangs. | The room's instance: a timeout or a crash discards it. A second kind of event: the queue, the credit and moves would all need to know it, while they already know a repeated event. |
| How does a handler stop? | By a panic, as after a failed load. | An error from `GetChild`: correct programs would log it, retry it in a loop or exit, after every healthy deploy. The price is a lock that is held without `defer`. |
| May a handler ignore a failed migration? | No. It never sees the failure. | Treating it like a missing type, which is less code: an `OnClose` that skips a child on any error would commit without its work, where 0.5.0 kept the event. |
| What if `Delete` needs a failed migration? | It fails without effect. `DiscardChild` removes a subtree without running its code. | Deleting, and running `OnClose` later: its object is gone by then. |
| What if a handler closes a socket of a failed child? | The turn runs once more, and stores all closes that it causes. Each then has its own turn. | Storing only the blocked ones: finding them was the 20 attempts. |
| What about a type without `Migrate`? | Its record is rewritten in the handler's turn, while that is below 1 MiB. | A turn for it too: each rollback discards the room's instances, so one schema change of a root would reload every Yjs document once per child. |
| What if `Migrate` uses another stale object? | That migration is a part of the first. | Migrating it first: a child cannot precede its parent, and siblings can use each other. |
| Where do the closes of `Migrate` run? | In later turns. If storing them does not fit, they run with it, and what they need is migrated first where possible. | Always storing them: a `Migrate` that closes 1,024 sockets with the largest attachments worked in 0.5.0. |

A turn that is rolled back before it has used any object keeps the room's instances. Otherwise each construction after a move would discard the earlier ones.

## The cost of restarts

A handler that visits n stale children runs n times, and loads n²/2 objects. An earlier attempt at separate migrations failed on that, with 248 s for 10,000 children.

Doubling the migrations per restart was the first idea, but the engine knows only the one object that stopped the handler. Guessing its next siblings does nothing for a handler that visits in reverse,
and with a random order 20 restarts would migrate a million objects. Instead each restart advances one pass over the room's objects by 1/16 of the loads that it wasted.
All restarts together then load at most about 16 times the room's objects, in any order, and an event that needs 15 objects migrates no other.
The pass ends after four failures, so that an event does not wait for the timeouts of many objects that it does not need.

One request after a deploy, on `dev` with one host on three cores. The times are the ranges of three alternating runs. `Migrate` reads and writes one key.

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
- On low disks, `Delete` needs the budget for its migrations, whose writes used to vanish in the same commit.
- A host no longer knows that a turn met a missing type. So the first such child restarts an event without a client once, to record that in its plan, and a later timeout keeps the event.

## Longer and reverse migrations

Both fit without a change to the host. A step of a longer migration is a migration turn that stores a cursor in the object's record, and leaves the object stale and at the top of the plan.
Any owner then continues it when an event needs the object. A reverse migration is the same turn for an object whose schema is above the target, which today fails there.
A migration within another one has no turn of its own, so it cannot have steps.
