# Failed migrations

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
| How does `Delete` get past the child? | The whole turn is rolled back and runs again without that object's closes. After eight objects it postpones all closes. | Never migrating what is deleted: a healthy child would lose its `OnClose` after every deploy. A savepoint: `Migrate` may have changed its parent's instance. |

A handler that always hangs after a migration cannot be told from a slow migration. Its event is tried once per minute until another turn migrates that object.
The same holds for a handler that always exceeds the turn size, if it stops writing before its own effects have exceeded it.
