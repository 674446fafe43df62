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

A turn that times out or ends its process leaves no record of whether `Migrate` or the handler was at fault. Its event is kept if
the object is unmigrated, so a handler that always hangs on such an object is tried once per minute until another turn migrates it.
