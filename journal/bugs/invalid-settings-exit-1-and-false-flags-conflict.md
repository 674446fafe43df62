# Invalid controller settings exited 1, and false flags conflicted

**Found by.** An independent tester of [an earlier fix](invalid-arguments-hang-panic-or-exit-1.md), a model, on real processes.

**Symptom.** `controller --host-timeout 100ms` exited 1, and `completion bogus` 0. `restore --abort --overwrite=false` was refused as a conflict, so a
configuration file with `overwrite: true` could never abort.

**Cause.** The controller's errors did not name their fields, by which the command recognizes an invalid setting. Cobra checks no arguments of a
command that cannot run, and its flag groups test whether a flag was set, not its value.

**Fix.** The errors name the fields, `completion` can run, and a flag that is false or empty leaves its exclusive groups.

**Cost.** None.

**Tests.** `TestInvalidControllerTimeoutsAndShellsAreUsageErrors`, `TestFalseFlagsDoNotConflict`.
