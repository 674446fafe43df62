# `roomtest.Run` skipped crash points

**Found by.** A review of the manual's promises, by a model.

**How it showed.** A type that kept the purpose of a pending task only in its instance passed `Run`. So did one whose event took several turns without writes, and could not start again.

**Cause.** `Run` left a room undisturbed while it had a pending task, which a crash would interrupt. It also skipped the turns that follow one without writes, because an event whose progress is only in memory would never end.

**Fix.** A room with a pending task loses its instances but keeps the task, as after a failed turn. An event without stored progress gets one more turn after each disturbance, so it is disturbed once after each of its turns, and still ends.

**Rejected.** Interrupting the task too: `RunTasks` would find none, so no test could expect the same result in all four runs. A test of that calls `Crash` itself.

**Tests.** `TestRunDisturbsAnEventAfterEachTurnWithoutWrites` and `TestRunExposesStateThatIsNotStoredWhileATaskIsPending`.
