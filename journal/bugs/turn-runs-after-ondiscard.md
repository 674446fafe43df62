# A turn could use an instance after its `OnDiscard`

**Found by.** A model tester, on real processes.

**Symptom.** In two load runs with scripts, six turns failed with "cannot convert to object". The one that was traced came 0.6 s after its host's eviction.

**Cause.** A batch that waits for a worker when its room is dropped still runs its first turn. `Close` had by then started `OnDiscard`, also for rooms in Go. The turn's effects were discarded.

**Fix.** `RunTurn` fails after `Close`, and runs no application code.

**Test.** `TestTurnAfterCloseDoesNotUseTheDiscardedInstance`.
