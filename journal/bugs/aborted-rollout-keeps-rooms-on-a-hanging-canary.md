# An aborted rollout kept rooms on a hanging canary

**Found by.** An independent tester, a model, which tested upgrades.

**How it showed.** A canary's `OnFrame` blocked forever. The rollout was aborted after 7 s, but its 100 rooms remained there, unusable, for 32 to 105 s.

**Cause.** A move waited even for a batch that had no worker yet, while hung turns held every worker for the turn timeout. It also ran queued input first. The broken rule: an abort empties the canaries.

**Fix.** On a canary whose rollout is aborted, a move withdraws a batch that has not started, and does not delay its stop. The gateways replay those events to the next owner. The canaries of the same case were empty 6 s after the abort, in one run. Other moves keep waiting, because that protects old input from the handoff deadline.

**Still open.** In 2 of 28 runs of that case at 6a544c8, most of them on shared CPUs, 21 and 25 rooms remained after 20 s, and the canaries were empty after 26 and 42 s.
The other runs took 5 to 11 s. At 4578d53, 27 runs took 5 to 16 s, which is too few to tell the builds apart. The cause was not traced, and no test shows it.

**Cost.** An input that has already waited for about the handoff deadline on the canary closes its socket with 1013. Each batch makes one more atomic operation.

**Test.** `TestAbortEmptiesACanaryWhoseHandlersHang`, `TestOnlyABatchThatHasNotStartedCanBeWithdrawn`.
