# A timer's repeated panic closes healthy suspects' sockets if `main` is slow (partly open)

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** `main` takes 12 s, and each request to one room starts a timer that panics. One host ends, and then about 160 of 300 healthy rooms' sockets close with 1013.
With a `main` of 3 s, edits stall for 3 s and no socket closes.

**Cause.** The timer's room is idle at the crash, so it shares a process with the healthy rooms that ran last. Its next panic ends that process, and they wait for `main`,
although the [other shared process](slow-main-makes-suspected-rooms-unusable.md) may be idle.

**Fix.** Those rooms take the other shared process if it has no rooms. A turn that begins after a process has started its crash report no longer counts as
a possible cause. With a `main` of 12 s, 74 healthy suspects and two panics, one run each, 30 sockets closed before and 4 now.

**Open.** The last four rooms that ran in the ended process still wait for processes of their own, which is how a timer's room gets confirmed. If the faulty room
is not among them, its next panic within the duration of `main` makes all wait. So does the first, if the other shared process has rooms.

**Cost.** Until the replacement has finished `main`, a new suspect that was running waits for it.

**Test.** `TestRecentSuspectsUseTheIdleSharedProcessAfterTheirsEnds`. `TestHealthyRoomThatRanLastWaitsForNoProcessAfterATimersPanic` is expected to fail.
