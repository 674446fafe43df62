# With a slow `main`, a rolling restart closes the sockets of suspects

**Found by.** An independent tester of [the memory check for child processes](exit-with-large-main-confirms-healthy-suspects.md), a model, on real processes.

**Symptom.** `main` takes 4 s. A second host is drained 2 s after the first has joined again, and the sockets of its suspects close with 1013. No data is lost.

**Cause.** A host starts its shared processes after its own `main`, and joins at once. For one more run of `main` it accepts isolated rooms that it cannot run yet.

**Status.** Open, and no fix was tried. Joining later would double the restart time of every such host, also after a crash, when its capacity is needed.
The controller should instead delay the drain of isolated rooms until their target can run them, which needs a new field in the host's report.
Until then, wait for the duration of `main` after each host has joined.

**Test.** `TestSharedProcessesHaveFinishedMainWhenTheHostCanJoin` is expected to fail.
