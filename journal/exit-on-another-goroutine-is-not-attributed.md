# An exit on a goroutine that outlives its turn is not attributed (open)

**Found by.** A review.

**Symptom.** A timer calls `os.Exit` while its room is idle. The room is not isolated, and can end each further host. By reading, the same holds if that
goroutine exhausts memory.

**Cause.** There is no crash report, and the monitor, a child of the host, cannot get its exit status. So the exit looks like a kill.

**Fix.** None. Suspecting the rooms that ran last would isolate healthy rooms at every `kill -9`. A monitor that is the parent could tell the two apart, but
signals and measurements would then miss the host.

**Test.** `TestExitOnAnotherGoroutineIsolatesItsRoom` is expected to fail.
