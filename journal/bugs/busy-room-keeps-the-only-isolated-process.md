# A busy room kept the only isolated process

**Found by.** An independent tester of [the memory check for child processes](exit-with-large-main-confirms-healthy-suspects.md), a model, on real processes.

**Symptom.** One child process fits, and five healthy rooms have backlogs of 100 ms turns. After another room's `os.Exit`, suspects stall for 35 s and more, and the faulty event runs six times.

**Cause.** An exit names no room, so any turn that it interrupted twice could take the only process. The others could replace it only between turns, which a backlog
never leaves time for. They also lost their claim, so the faulty event had to end the shared process twice again.

**Fix.** A process whose memory other rooms await ends after its current turn. The waiting events keep their claim until a room has been confirmed.
In one run the longest stall was 8 s, and the faulty event ran once in the host and three times in child processes.

**Cost.** Each event that runs alone adds one run of `main` to the wait, and sockets can close with 1013 meanwhile. The faulty event still runs three times, not twice:
if one interruption sufficed, a single kill of the shared process would cost one run of `main` for each busy room.

**Test.** `TestBusyRoomDoesNotKeepTheOnlyProcess`.
`TestFaultyEventOfASuspectRunsAtMostTwiceIfOneProcessFits`, `TestCrashingTaskIsConfirmedIfOneProcessFits` and `TestPanickingTimerIsConfirmedIfOneProcessFits` are expected failures.
