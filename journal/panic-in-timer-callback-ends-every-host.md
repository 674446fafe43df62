# A panic in a timer ended every host

**Found by.** An independent tester of the guards, a model, on real processes.

**Symptom.** A `time.AfterFunc` callback panicked. Two messages ended three hosts, and no room was isolated.

**Cause.** A timer's goroutine inherits no label, and its room was idle. A crash must always leave suspects, because attribution has gaps.

**Fix.** A crash report without a room makes suspects of the 256 rooms that ran last. After such an end of the shared process, its last four rooms get their
own, where the next crash confirms one. A kill, a pause or SIGQUIT adds nobody. Suspecting every room was rejected, because thousands would share one process. A
timer that fires after 256 other rooms have run is still missed.

**Cost.** Such a crash isolates healthy rooms for 15 minutes. Each turn increments a shared counter.

**Test.** `TestFaultOutsideTurnsAndTasksEndsOneHost`, `TestOnlyAnUnattributedCrashSuspectsTheRoomsThatRanLast`,
`TestTimerThatEndsTheSharedProcessIsConfirmedInItsOwn`.
