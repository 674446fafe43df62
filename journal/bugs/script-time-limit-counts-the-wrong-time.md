# A script's time limit missed a loop, and failed short tasks

**Found by.** A model tester, on real processes.

**Symptom.** A loop over `JSON.stringify` of 1.8 ms ran until `--turn-timeout`, and its host exited. And of 60 tasks of 200 ms on two cores, 39 to 58 exceeded the limit of 2 s, as did another room's turn.

**Cause.** The engine checks once per 10,000 calls and jumps, at most 250 ms counted per check, and that was elapsed time.

**Fix.** A timer zeroes the engine's counter every 20 ms. After its first 20 ms, a call is locked to its thread, whose CPU time counts. The limit now covers all handlers of a turn together, and at most one task per core computes at length. The loop fails after 2.1 s, and none of the 60 tasks does.

**Test.** `TestLoopOfSlowCallsEndsAtTheTimeLimit`, `TestTimeWithoutACPUDoesNotCount`, `TestTimeLimitAppliesToTheSumOfShortCalls`.
