# Five bugs of timers that ran through a stored child

**Found by.** A model tester, on real processes.

**Symptoms.**

| What happened | Why | Test |
|---|---|---|
| A copy woke by itself, so a game saved at step 10 was restored at step 83 | The copy had the child and its alarm | `TestCopyOfARoomWithATimerDoesNotWake` |
| With `--idle-timeout=2s`, 3 of 20 timers fired | An alarm every 4 s kept the room awake | `TestIntervalOfAScriptOutlastsTheIdleTimeoutAMoveACrashAndIsolation` |
| Nobody could join a full room whose `onOpen` set a timer | The child counted against the limit | `TestTimerIsNotStored` |
| The timer of a refused turn fired | A refusal keeps the instances, and with them the timers | `TestRefusedTurnNeitherSetsNorClearsATimer` |
| After a callback closed a socket, no timer fired again | `onClose` set the alarm of the child that was being deleted | `TestTimersContinueAfterACallbackClosesASocket` |

**Cause.** The due times were in memory, and their schedule was the alarm of a hidden child. The two did not change together.

**Fix.** [Timers belong to instances](../script-timers.md).

**Test.** See the table. `TestRoomWithTheTimerChildOfRelease060Opens` covers stored rooms.
