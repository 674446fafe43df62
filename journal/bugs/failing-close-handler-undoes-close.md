# An error in `OnClose` undid `Socket.Close`, `Delete` and `RestoreFrom`

**Found by.** A model tester, on real processes.

**Symptom.** In a full room whose `OnClose` stores a value, a ban left the guest connected and closed the moderator with 1011. The room could be neither deleted nor restored.

**Cause.** The `OnClose` ran in its caller's transaction, and the rollback was charged to the caller's event. That had been repaired for resumes and failed migrations, one at a time.

**Fix.** engine/close_failure.go runs the transaction again, without the calls that failed, and stores the other close events. It replaces the retry for failed migrations.
A turn also tells its host when its handler has returned, so after a timeout or an exit in an `OnClose` the event runs again with stored closes.

| Rejected (reasoned) | Why |
|---|---|
| Always store the closes | `OnClose` is documented to run in the same turn, and `Delete` leaves no object to call later. |
| After one failure, skip every `OnClose` of a `Delete` | Healthy calls would lose their writes to ancestors and their messages. |
| One attempt per failure | Deleting 5,000 sockets would take 5,000 attempts. From the fourth attempt on, one finds all further failures. |

**Cost.** The caller's handler and `New` run twice, or up to about five times for a `Delete`. From the fourth attempt on, a call can fail because of the writes of a failed one, and is then skipped too.

A turn without failures is unchanged within the noise of a shared machine: `BenchmarkTurn/put` took 1.4-1.8 µs before and 1.4-2.0 µs after, in three alternating runs.

**Limits.** An `OnClose` that `Delete` or a restore runs still fails its caller if it times out, ends the process or exceeds the turn's size. `DiscardChild` runs none.
One that a `Migrate` runs fails that migration, which keeps the close. A callback of a TypeScript timer is not repeated, because the rollback discards its instance.

**Tests.** internal/apitest/close_failure_test.go. close_interruption_test.go has the first limit as an expected failure.
