# A timer's repeated panic closes healthy suspects' sockets if `main` is slow

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** `main` takes 12 s, and each request to one room starts a timer that panics. One host ends, and then about 160 of 300 healthy rooms' sockets close with 1013.
With a `main` of 3 s, edits stall for 3 s and no socket closes.

**Cause.** The timer's room is idle at the crash, so it shares a process with the healthy rooms that ran last. Its next panic ends that process, and they wait for `main`,
although the [other shared process](slow-main-makes-suspected-rooms-unusable.md) may be idle.

**Open.** No fix has been tried. The rooms could take the idle process, but that covers only one more panic within the duration of `main`.

**Test.** `TestRecentSuspectsUseTheIdleSharedProcessAfterTheirsEnds` is expected to fail.
