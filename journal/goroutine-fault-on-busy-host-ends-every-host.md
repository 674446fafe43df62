# A goroutine's leak or exit ends every host if another room is in a turn

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** Beside 200 busy rooms, a request started a goroutine that later allocated without end, or called `os.Exit`. Three such requests ended all three hosts.
The faulty room was never a suspect. No data was lost.

**Cause.** Neither fault leaves a crash report. The rooms that ran last [are then suspects](exit-on-another-goroutine-is-not-attributed.md) only if no turn runs,
and a busy host nearly always runs one.

**Open.** Always suspecting the 256 rooms that ran last was tried. Either fault then ended one host and closed no socket, but an exit within a turn cost more.
With 3,000 rooms on two hosts and four shared cores, it closed no socket in two runs at 8,000 edits per second. At 12,000 it closed 408 and 314, against 146 and 0
without the change, so the change was not kept. Not tried: adding those suspects only when a second host ends soon after the first.

**Test.** `TestGoroutineThatLeaksDuringAnotherRoomsTurnIsSuspected` and `TestTimerThatExitsDuringAnotherRoomsTurnIsSuspected` are expected to fail.
