# An aborted rollout keeps rooms on a hanging canary

**Found by.** An independent tester, a model, which tested upgrades.

**How it shows.** A canary's `OnFrame` blocks forever. The rollout is aborted after 7 s, but its 100 rooms remain there, unusable, for 32 to 105 s. Many return only when the canary exits, with a message that wrongly blames the other hosts or the store.

**Cause.** By reading: `awaitTurnBoundary` in `internal/host/movesource.go` waits even for a batch that has no worker yet, while hung turns hold every worker for the turn timeout. `shouldDelayStop` also runs queued input on the aborted build. The broken rule: an abort empties the canaries.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Let `Executor.Interrupt` withdraw a batch that has not started, and leave queued input to the next owner after an abort.

**Test.** `TestAbortEmptiesACanaryWhoseHandlersHang` is an expected failure. It models the occupied workers by delaying each batch.
