# runtime.Goexit hung a room, and then its host

**Found by.** Two independent testers, models, of the core and of the application API.

**Symptom.** The room never answered again, and each such room took one worker from its host.

**Cause.** `iter.Pull` passed the Goexit on to the worker, so the job never finished. Every turn and task must end with a result.

**Fix.** A Goexit cannot be recovered. The coroutine yields from a deferred call instead, and the host fails the event as after a timeout, but isolates nothing.
A child process reports it to the same path. A task runs on a goroutine of its own, and a Goexit becomes its error.

**Cost.** The room loses its cache, and its tasks are interrupted. Each task has one more goroutine.

**Test.** `TestGoexitFailsOnlyItsTurn`, `TestGoexitFailsOnlyItsEvent`, `TestGoexitIsTheErrorOfItsTask`.
