# A task's interruption was not reported if the crashed host's clock was ahead

**Found by.** A model tester, on real processes.

**Symptom.** After a crash of a host whose clock was 10 minutes ahead, a room without clients got no `OnTaskResult` for that long.

**Cause.** The timer that checks tasks has a wall time. A turn corrects it, but the new owner ran none. The same held for every retry that a room postpones.

**Fix.** With an alarm that is due within two minutes, a host stores its delay. An owner that finds a longer one runs an early turn, in which the room corrects its
own timers: the check of tasks, and postponed closes and reports. An application's alarm keeps its time.
A flag for stored tasks was rejected, because it would cover only one kind of timer, and cost a turn in every move.

**Cost.** About 9 bytes in the header of such a room, in stored format 7. Below that format the delay remains.

**Limit.** If the skewed host releases a room with a postponed retry, the store wakes it at the stored time, as for an alarm.

**Tests.** `TestInterruptionIsReportedPromptlyIfTheCrashedHostsClockWasAhead`, `TestClockThatWasAheadDoesNotProlongAPostponement`.
