# An exit on a goroutine that outlived its turn was not attributed

**Found by.** A review.

**Symptom.** A timer called `os.Exit` while its room was idle. The room was not isolated, and could end each further host. The same held if that goroutine
exhausted memory.

**Cause.** There is no crash report, and the monitor is not the host's parent, so the exit looked like a kill. Suspecting the rooms that ran last at every
`kill -9` would slow every failover.

**Fix.** The monitor reads the exit status from `/proc`, or from a pidfd once the parent has reaped the host. An exit, and a kill at the memory limit, now
count as [a crash that names no room](panic-in-timer-callback-ends-every-host.md). That applies only while no turn runs: a running turn is the likely cause, and
suspecting the other rooms too closed their sockets on a loaded host. The statuses 130 and 143 do not count, because a second signal causes them.

**Remains.** A timer that exits while another room is in a turn is missed [until it ends a second host](goroutine-fault-on-busy-host-ends-every-host.md)
(`TestTimerThatExitsDuringAnotherRoomsTurnIsSuspected` is expected to fail).
A pidfd has the status only since Linux 6.15. On older kernels the monitor races with the supervisor, unless the host is the first process of a
container, which now reaps 100 ms late; status 0 is not seen there. macOS has no source. A monitor that is the parent would always know, but signals and
measurements would then miss the host.

**Cost.** An exit or a lack of memory outside turns makes suspects of healthy rooms. An exit with status 0 can delay the failover by 50 ms.

**Test.** `TestExitOnAnotherGoroutineIsolatesItsRoom`, `TestOnlyAnExitOfTheHostsOwnCodeIsACrash`, `TestExitAndMemoryLimitSuspectTheRoomsThatRanLastOnlyOutsideTurns`.
`TestExitOfAReapedHostIsACrashWithoutAPidfdStatus` shows an older kernel as an expected failure.
