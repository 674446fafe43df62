# A panic in a timer ended every host

**Found by.** An independent tester of the guards, a model, on real processes.

**Symptom.** A `time.AfterFunc` callback panicked. Two messages ended three hosts, and no room was isolated.

**Cause.** A timer's goroutine inherits no label, and its room was idle. A crash must always leave suspects, because attribution has gaps.

**Fix.** A crash report without a room makes suspects of the 256 rooms that ran last. After such an end of the shared process, its last four rooms get their
own, where the next crash confirms one. A kill, a pause or SIGQUIT adds nobody. A limit of 2,048 was tried for slow timers and undone. A tester, a model, saw the takeover of 1,500 suspects with
a `New` of 2 ms exceed 2 s and close up to 3,304 sockets. The limit had priced their steady turns, but not their construction in a child process.

**Open.** A timer that fires after that many other rooms have run is missed [until it ends a second host](goroutine-fault-on-busy-host-ends-every-host.md).
Go starts its goroutine from the scheduler, with no label and no parent, so
nothing in the process links it to a room, and a view holds 4,096 isolated rooms. Among busy suspects a slow timer is also not confirmed, so it ends their
shared process each time, and can end another host after 15 minutes.

**Cost.** Such a crash isolates healthy rooms for 15 minutes. Each turn increments a shared counter.

**Test.** `TestFaultOutsideTurnsAndTasksEndsOneHost`, `TestSlowTimerOnABusyHostIsolatesItsRoomAndHarmsNoSuspect`,
`TestOnlyAnUnattributedCrashSuspectsTheRoomsThatRanLast`, `TestUnattributedCrashSuspectsABoundedNumberOfRooms`,
`TestTimerThatEndsTheSharedProcessIsConfirmedInItsOwn`. `TestTimerThatFiresAfterHundredsOfOtherRoomsIsSuspected` is expected to fail.
