# `erase` and `rollout abort` trusted a standby that was cut off

**Found by.** A tester, a model, suspected it of `erase`. Another model reproduced both cases on real processes.

**Symptom.** A standby was paused and cut off while a fourth store joined. Just after it resumed, 4 of 4 erasures through it exited 0, and the new store's files still had the value.
`rollout abort` said that the canary hosts had no rooms while one had 20, when the active controller died and the standby was cut off.

**Cause.** Any controller answers a status request if the command reaches no active one. A cut-off standby reports its last view, and omits the rooms of hosts that it does not hear.
For `erase` the window was short, because the command also needs the shard's leader, which the standby forgets once heartbeats stop. A standby that hears any store learns the current view.

**Fix.** Before each round, `erase` reads the members from the system room, and asks those stores too. `rollout abort` polls only an active controller.

**Other commands.** `check-stop`, `list` and `backup` failed through a standby that heard no node. The last two read each shard from its leader, and need no complete list of stores.
The same mistake remained in [a repeated `delete` or `restore`](repeated-delete-trusts-a-stale-standby.md), and in [an abort through a cut-off active controller](abort-trusts-a-cut-off-active-controller.md).

**Cost.** `erase` fails while the system shard is unavailable. `rollout abort` exits 1 if no controller is active for `--timeout`; the abort stays in effect.

**Tests.** `TestErasureAsksAStoreThatAStaleStatusLacks`, `TestErasureFailsWithoutTheCommittedView`, `TestRolloutAbortDoesNotTrustTheRoomCountsOfAStandby`.
