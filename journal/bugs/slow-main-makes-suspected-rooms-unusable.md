# A slow main function made suspects unusable

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** With 7 s before `roomd.Main`, each event of a healthy suspect timed out, and the room became confirmed.

**Cause.** The start of the child process was charged to the turn. Only a room's own code may count against it.

**Fix.** The start has its own limit of 5 minutes, and a failed start confirms nobody. If `main` takes 0.5 s or more, the shared process is always running, and
suspects use it. Rooms that only ran last have a second one: another tester, a model, saw the faulty room end their common process at once, so that they
waited for `main` and their sockets closed.

**Cost.** Two idle processes per host of such an application.

**Test.** `TestRunningSuspectDoesNotEndTheProcessOfRecentSuspects`, `TestSlowMainDoesNotTimeOutAnIsolatedRoom`, `TestSuspectsOfAnApplicationWithASlowStartWaitForNoProcess`,
`TestProcessThatCannotStartFailsTheEventButConfirmsNoRoom`.
