# `--safe-shutdown` relied on a controller that cannot read the format

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** After a late rollback of one controller, the other exited on SIGTERM. The remaining one could not read the system room, so none was active.

**Cause.** The stop guard trusted the readiness of an earlier release, which does not consider the format.

**Fix.** A controller that cannot read the view's format allows no stop, and `status` lists it as a problem.

**Cost.** A rollback of the controllers after the format has risen waits at the last current one.

**Test.** `TestControllerThatCannotReadTheFormatAllowsNoStop`.
