# Failed migrations

Up to 0.5.0, a migration ran inside the turn that needed it. This entry describes that design. [A turn for each migration](migration-turns.md) replaced its
attribution of failures, its bisection and its discarded closes. What a failure may cost, and how events wait, still holds.

**Problem.** A `Migrate` that fails is a bug that the next deploy can correct, but it did lasting harm. On a local cluster, a room with a socket and
an alarm was deployed with a failing `Migrate`, and its client left.

| Next deploy | Before | Now |
|---|---|---|
| The previous schema | Opens close with 1013, because deleting the socket's record had raised the room's schema | The room opens, and `OnClose` and the alarm have run |
| A corrected `Migrate` | `OnClose` never runs | Both run, and `OnClose` sees the migrated attachment |

The rejected options were reasoned, not built.

| Question | Chosen | Rejected |
|---|---|---|
| When does the schema rise? | In a turn that creates or migrates an object. No application code runs on an object before that. | With any write to an object's keys: a close deletes its tags from that range without a migration. |
| How does an event wait? | After the root fails, all timers wait a minute, without a write. After a child fails, only that timer is rescheduled. | Only the first: one child would block every alarm of its room. Only the second: a broken deploy would commit once per minute for every closed socket of the cluster. |
| How does `OnClose` get a migrated attachment? | `Migrate` also sees the sockets that await `OnClose`. | Migrating before the socket's record is deleted: it misses a close that was stored under the old schema, and a child's socket that its parent closes. Restoring those records during `Migrate`: thousands of them count against the turn size. |
| What if a parent recovers a child's panic? | A deferred call fails the turn, and the panic continues. | Converting the panic to an error: a failed load also unwinds the turn by a panic. |

## A child's migration in its parent's turn

At first, the event of a turn that timed out was kept only if its own object was unmigrated. That missed a migrated parent whose `OnClose`
or `OnAlarm` calls `GetChild`. `Delete` also failed for as long as a descendant with a socket or a stored close could not be migrated.
The rejected options were again reasoned, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Was a migration at fault? | A turn tells its host before it runs a child's `Migrate`, also from a child process. After a timeout or a crash, the event runs again and that type's `Migrate` fails at once, so one path handles errors, panics, timeouts and crashes. | Keeping the event if any object is unmigrated: a dormant child would keep a hanging alarm alive for months. Failing one object per attempt: a hundred children would take a hundred timeouts. |
| How does `Delete` get past the child? | The whole turn is rolled back and runs again without that object's closes. After eight objects it postpones all closes. [`Delete` discards only those that failed.](bugs/delete-discards-unrelated-close-handlers.md) | Never migrating what is deleted: a healthy child would lose its `OnClose` after every deploy. A savepoint: `Migrate` may have changed its parent's instance. |

A handler that always hangs after a migration cannot be told from a slow migration. Its event is tried once per minute until another turn migrates that object.

## Whose failure it is

**Problem.** The cause of a failed turn was inferred afterwards, from its first error and from one shared size. Both misled. A `New` or `OnClose` that failed
inside `Migrate` came first, so the turn did not count as a failed migration. And whichever function happened to cross `MaxTurnSize` took the blame:
`Delete` discarded the `OnClose` of a healthy child, and a handler that was too large by itself was retried forever.

| Question | Chosen | Rejected (reasoned, not built) |
|---|---|---|
| Which failures belong to a migration? | All that occur while it runs. Its error replaces the turn's failure, and wraps it. | Wrapping at each call that can fail the turn: every new caller could forget it. |
| Who exceeded the size? | The handlers have one limit, and each `Migrate` has its own. | One limit, and a guess afterwards: a function stops at its first error, so its own size is never known. |
| What if only the sum is too large? | The turn commits the first half of its migrations, and the event is repeated, as a stream's end is. | Not counting writes to a subtree that is being deleted: it helps only `Delete`, not outputs, and holds up to a whole room in one turn. Committing both transactions at once: the commit has no bound. |

On a local cluster, a request, three pipelined frames and an alarm each needed four migrations of 9 MiB. Each committed once, the request in 0.52 s and the frames
in order in 0.30 s. An isolated room took 0.47 and 0.31 s. That was one run. The price: on low disks, a `Delete` with over 16 MiB of migrations is refused, where it used to discard `OnClose` calls.

Time is still shared. If the migrations of one `Delete` time out only together, the `OnClose` calls that need their type are discarded. [A fix was reverted.](bugs/migrations-time-out-only-together.md)

## Missing types and postponed closes

**Problem.** Two failures that a later deploy can correct still counted as the handler's, and consumed its event. The error for a child of a missing type
does not fail the turn, so it was recognized only if the handler returned it. And the closes that a turn postpones counted against the handler's size.

| Question | Chosen | Rejected (reasoned, not built) |
|---|---|---|
| When is a missing type the cause? | If the function that got its error then fails in any way. | Always failing the turn: a parent could no longer skip such a child. Any such error in the turn: a `New` that ignores it would keep every failing alarm of the room alive. |
| What if the postponed closes do not fit? | The turn fails, and its event waits as after a failed migration. | Not counting them: the commit would have no bound. |

## Timeouts after a child's error, and departures

**Problem.** A handler that got the error of `GetChild` kept its event if it then returned an error or panicked, but not if it timed out or ended its process.
And a departure loaded its object, so a failed migration lost it.

| Question | Chosen | Rejected (reasoned, not built) |
|---|---|---|
| Whose failure is the second timeout? | The migration's. A missing type is reported to the host like the start of a migration, so it takes the same path. | The handler's: a loop that repeats `GetChild` loses its event, although a corrected deploy would handle it. Unwinding the handler by a panic: a parent could no longer skip a child of a missing type. |
| How does a departure survive? | It reads only the object's record. `Departure` gets no storage, so it needs no migration. | Storing it like a close: presence is never stored. |

The price: a host knows only that the turn met such a child, not which function did. A handler that always hangs in such a turn is tried once per minute,
with two timeouts each, until the child is migrated or its type is listed again.

## A migration that fails only ahead of its event

**Problem.** Converting a socket that the same turn has closed writes nothing. A `Migrate` could therefore fit in the turn of a `Delete`, but exceed its limit
when it was repeated in order to commit first, with those sockets still open. No close event was running then, so none was blocked, and every `Delete` failed.

Each repeated migration now remembers the close event that needed it. Its failure blocks that object's closes, and the event runs again.
Two options were reasoned, not built. Blocking only the migrated object's own closes misses an ancestor's `OnClose` that calls `GetChild`.
Counting those conversions in the first attempt would discard the `OnClose` calls of a `Delete` that fits in one turn.

## A migration that does not fit with its stored closes

**Problem.** A migration that commits ahead of its event stores the closes that it causes. If it exceeded `MaxTurnSize` only together with them, the event failed
in every attempt, although no function had exceeded its limit. A `Migrate` that wrote 9 MiB and closed 512 sockets with attachments of 16 KiB was enough.

| Question | Chosen | Rejected (reasoned, not built) |
|---|---|---|
| How does such a migration commit? | In a second transaction, which runs those `OnClose` calls instead of storing them. | Failing it at once: `Delete` would discard the calls of a child that a small turn can migrate. Always running the calls: large ones would no longer fit. |
| What if the calls do not fit either? | The migration has failed, so it blocks the closes that needed it and `Delete` succeeds. | Storing some closes and running the others: the size of a call is unknown before it has run. |

The allocations per turn in `BenchmarkTurn` are unchanged.

## Close handlers that need another migration

**Problem.** When those `OnClose` calls ran in the migration's turn, the migrations that they needed counted against it. If one call loaded a sibling whose `Migrate`
wrote 9 MiB, the first migration failed in every attempt, although the calls themselves were small and the sibling could have committed first.

The migrations that the calls need now commit first, halved until they fit, and the event runs again. Each such turn commits at least one migration, so the repetition ends.
A descendant cannot be migrated before its ancestor, so its migration still counts, which the manual now says. So does one whose own stored closes do not fit.
Running that one's calls too was reasoned, not built: they can need the first migration, so it would take a search over the orders of migrations.

## Which of those migrations can commit first

**Problem.** Halving tried only prefixes of the list. If its first migration could not commit first, for example because it loads the object whose calls need it, no later one was tried.
And a migration was tried only together with its ancestor's, if that had run within another `Migrate` and was therefore not in the list.

The list is now bisected, so both halves are tried. If a single migration does not fit with those of its ancestors, the outermost ancestor's commits first.
Every case that committed before makes the same attempts as before. The price is up to two attempts per migration if none can commit first, instead of a logarithmic number.
With 64 siblings that each load a migration of 9 MiB, that failure took 1.5 s instead of 0.28 s, in one run. A few hundred would therefore reach the turn timeout, which also fails the migration.
A limit on the attempts was reasoned, not built: the manual would need another exception.

## The cost of retries

**Problem.** A review found that each stored close repeated a failing `Migrate`, which visits all the other stored closes: 26 s with 1,024 sockets.
A postponed task result also kept the task timer running every 2 s, which made 315 turns in ten minutes.

| Question | Chosen | Rejected (reasoned, not built) |
|---|---|---|
| How do an object's closes share one retry? | The room remembers in memory when the object last failed to load. A close that falls due within a minute of that waits for the end of that minute, and runs no application code. | Rescheduling all of them in the turn that fails: their attachments can exceed the turn size. |
| When is a postponed task checked? | At its retry time, unless another task is running. That timer is not the periodic one, so a new task is still checked after 2 s. | A longer period for the one timer: it could not be told from a timer of a clock that was ahead. |

The tests are `TestRetriesOfAFailedMigrationAreLinearInClosedSockets` and `TestPostponedTaskResultCausesNoTurnsBetweenItsRetries`.
Each client's close still tries the migration once when it arrives, and a close whose `OnClose` loads the faulty child is still retried by itself.

## A raised schema cannot be rolled back

The older build cannot read converted data, and restoring the data from before
the migration would lose the writes that were confirmed since. Only a reverse conversion by the application can serve, which is now [`RevertStep`](schema-changes.md). It needs a rollout.
