# `Delete` discarded `OnClose` calls that needed no migration

**Found by.** A review; an independent tester, a model, then showed it on real processes.

**How it showed.** A build could not migrate a child that one socket's `OnClose` reads, and a handler deleted an ancestor of that socket's object. `Delete` succeeded, but the object's other sockets never got `OnClose` either. With eight such objects, no deleted object got any: 33 of 35 calls were missing after a corrected deploy.

**Cause.** Each failed attempt at a turn blocked the closes of a whole object, and the eighth those of all objects. That guess is harmless for a close that is postponed, but `Delete` used it too. The broken rule: `OnClose` runs once for each accepted socket.

**Fix.** A failure names its `closeScope`: the object while that is loaded and constructed, and one socket during `OnClose`. `Delete` discards only the closes in those scopes. Postponing is unchanged. [One attempt finds all scopes](delete-repeats-failing-migration.md) that need a migration which has failed.

| Rejected (reasoned, not built) | Why |
|---|---|
| Failing every `Delete` that would discard a call | Deleting an ancestor is the documented way to remove a child that no build can migrate. |
| Trying each close alone, in a transaction that is rolled back | It is linear, but a call may need the child there and not within `Delete`, so it would guess again. |

**Cost.** Up to 21 attempts, where 9 sufficed.

**The rest of the bug.** That fix still discarded a call that itself needed the failed migration, and after a timeout or eight failures those of healthy children too.
Either the call or `Delete` had to give way. Now [`Delete` does](../migration-turns.md): it fails without effect, and `DiscardChild` removes such a child explicitly. The scopes are gone.

**Tests.** `TestDeleteDiscardsNoCloseHandlerThatNeedsAFailedMigration`. The oracle of `TestMigrationInvariants` excuses no close that `Delete` discards.
