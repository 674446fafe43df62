# A goroutine's leak or exit ended every host if another room was in a turn (partly open)

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** Beside 200 busy rooms, a request started a goroutine that later allocated without end, or called `os.Exit`. Three such requests ended all three hosts.
The faulty room was never a suspect. No data was lost.

**Cause.** Neither fault leaves a crash report. The rooms that ran last [are then suspects](exit-on-another-goroutine-is-not-attributed.md) only if no turn runs,
and a busy host nearly always runs one.

**Fix.** After an exit, a kill at the memory limit or a crash that names no room, the monitor also reports the 4,096 rooms that ran last. The active controller keeps
that list for 30 minutes, or until one of those rooms is confirmed. When another host ends in such a way, the rooms on both lists become suspects: up to 512, and twice as many
after each further failure. A signal, a pause or an eviction reports no list. Beside 200 busy rooms on three hosts, one run each, four delayed exits ended four hosts before and
two now. Four leaks ended two.

**Open.** The fault still ends two hosts, and more if over 512 common rooms ran after its own, or if the active controller changes in between.
Always suspecting the 256 rooms that ran last was tried. Either fault then ended one host and closed no socket, but an exit within a turn cost more.
With 3,000 rooms on two hosts and four shared cores, it closed no socket in two runs at 8,000 edits per second. At 12,000 it closed 408 and 314, against 146 and 0
without the change, so the change was not kept.

**Cost.** Two such failures with different causes also make suspects of healthy rooms, which can close sockets on a loaded host.

**Test.** `TestExitDuringAnotherRoomsTurnEndsAtMostTwoHosts`, `TestOnlyRoomsOfTwoUnexplainedFailuresAreSuspected`, `TestRepeatedFailuresSuspectEveryCommonRoomInBoundedSteps`,
`TestOnlyAFailureOfTheHostsOwnCodeWithoutARoomReportsRecentRooms`.
`TestGoroutineThatLeaksDuringAnotherRoomsTurnIsSuspected` and `TestTimerThatExitsDuringAnotherRoomsTurnIsSuspected` are expected to fail.
So are `TestFaultyRoomAmongHundredsOfBusyRoomsIsSuspectedAfterTwoFailures` and `TestTimerThatFiresAfterThousandsOfOtherRoomsIsReported`.
