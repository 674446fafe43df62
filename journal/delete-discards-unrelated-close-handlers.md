# `Delete` discarded `OnClose` calls that needed no migration

**Found by.** A review; an independent tester, a model, then showed it on real processes.

**How it showed.** A build could not migrate a child that one socket's `OnClose` reads, and a handler deleted an ancestor of that socket's object. `Delete` succeeded, but the object's other sockets never got `OnClose` either. With eight such objects, no deleted object got any: 33 of 35 calls were missing after a corrected deploy.

**Cause.** Each failed attempt at a turn blocked the closes of a whole object, and the eighth those of all objects. That guess is harmless for a close that is postponed, but `Delete` used it too. The broken rule: `OnClose` runs once for each accepted socket.

**Fix.** A failure names its `closeScope`: the object while that is loaded and constructed, and one socket during `OnClose`. `Delete` discards only the closes in those scopes. Postponing is unchanged. Each scope costs an attempt, so the event fails after 128 of them, and discards nothing.

| Rejected (reasoned, not built) | Why |
|---|---|
| Failing every `Delete` that would discard a call | Deleting an ancestor is the documented way to remove a child that no build can migrate. |
| No limit on the attempts | Each attempt closes all sockets again, so their time is quadratic and reaches the turn timeout. |
| Trying each close alone, in a transaction that is rolled back | It is linear, but a call may need the child there and not within `Delete`, so it would guess again. |

**Cost.** Up to 129 attempts, each logged, where 9 sufficed, so a `Migrate` that fails slowly reaches the turn timeout sooner. A `Delete` with more than 128 such calls or objects fails until a deploy corrects the migration, or the room is deleted by the command `delete`.

**Still open.** A call that itself needs the failed migration is discarded. It cannot run in this turn, and its object is gone afterwards, so either it or `Delete` must give way. After a timeout, every pending migration of the last child type counts as failed, even if they were slow only together.

**Tests.** `TestDeleteRunsCloseHandlersThatNeedNoFailedMigration` and `TestDeleteFailsWithoutLossIfTooManyCloseHandlersNeedAFailedMigration`. `TestDeleteRunsACloseHandlerThatNeedsAFailedMigration` is an expected failure.
The oracle of `TestMigrationInvariants` had excused the same guess. It now excuses a close only if that close needed the migration, and fails without this fix at seeds 205, 354 and 1,095.
