# Task IDs fall if a recovery below format 6 loses a restore

**Found by** an independent tester (a model), on real processes.

**Symptom.** At format 5, `force-recover` lost an `import`. The room's epoch rose, and its task IDs fell from 268,435,992,870,932 to 2,684,891,430,913.

**Cause.** A counted epoch gives its task IDs 10,000 ranges per recovery, and a restore adds 1,000,000. 0.5.0 has the same formula.

**Fix.** `restore` and `import` refuse to run below format 6, so this release creates no restore that such a recovery could lose. A cluster can stay at format 5 indefinitely,
as when a store of 0.5.0 is down, and a restore may be urgent then. `--allow-old-format` serves that case. Without it, operators would use the command of 0.5.0, which also discards revocations.

**Why the recovery is unchanged.** Hosts of 0.5.0 can run until the format rises, which takes 10 minutes after an upgrade. These other options were reasoned, not built:

| Option | Verdict |
|---|---|
| Raise the counter, or take a clock epoch | The Yjs documents of such a host take that for a restore, and discard current copies |
| Raise the prefix by 101 | Passes only one lost restore, and each recovery uses up one of the 25 that fit below the clock epochs |
| Refuse recoveries until format 6 | A shard without a quorum may never get the format. |
| Let hosts of this release take task IDs from their clock in a recovered shard | The IDs of a pruned room then fall if a clock is behind, or after a rollback, in every shard that was ever recovered. Today they do not. |

**Why no recovery below format 6 can pass a lost restore.** That remains for restores with the flag, and for those of 0.5.0, and the failure model says so. A lost `import` can have created the room, so the recovered replica has no key of it, and only the shard's tombstone epoch reaches its next host.
While a rollback is allowed, that host can run 0.5.0, which starts at 2^28 times the compact epoch. The lost import took its epoch from a file that the recovery never sees, so the
recovery would have to choose an epoch above that of every possible file. That puts all task IDs of the shard above 2^53, and above the clock epochs that follow at format 6, where they would fall instead.
A fix therefore has to end the rollback to 0.5.0, which is what format 6 does.

**Test.** `TestRestoreAndImportAreRefusedBelowFormat6`.
