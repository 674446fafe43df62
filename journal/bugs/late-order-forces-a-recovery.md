# A forced recovery began long after its command had timed out

**Found by** a model, as a lead. Another showed it on real processes.

**How it showed.** The chosen store was paused just before the controller's order arrived, and `force-recover` timed out. The operator started the two current stores instead. When the first store continued, it executed the order, and their later writes were deleted.

**Cause.** The order stayed valid for as long as it waited in a socket, and only the controller checked that the shard had no leader.

**Fix.** The order has a deadline on the store's own clock, 2 s after the heartbeat that is due next, so no clocks are compared. The store also refuses it if its replica has a leader again.

## An order that the store has accepted

The store completes it, even if its disk stalls or the command ends meanwhile. That cannot be undone: once the store has begun to write, no reply is certain to reach the operator in time. A model found three faults around this, by reading and then with tests.

| Fault | Cause | Fix |
|---|---|---|
| The command reported a plain failure. | A timeout and a lost link looked like a refusal. | It says that the outcome is unknown, and how `status` shows it. `status` says `is pending` from the acceptance on. |
| One command could send two orders, the second to another store. | The client retried after a lost link to the controller or the store. | A request that may have arrived is not repeated. |
| The other voters resumed, and the recovery then erased their new writes. | They needed only answers that intersect every quorum. That omits the source if there are five voters and they hear of the attempt one by one, or if the source is a learner. | After an attempt, a voter needs the answer of every member, or of one that has had those. A source answers nothing while it is pending. |

**Limits.** Voters that no controller can tell of the attempt [continue](excluded-replicas-keep-acknowledging.md). So do those that have removed the source from the shard, until the recovery is complete. A controller of 697cb97 sets no deadline, and lets the client retry after it has lost its link to the store.

**Cost.** The command fails, and must be repeated, if the store needs over 2 s to read the order or the controller exits. After a failed attempt, a shard waits for all its members, or for another forced recovery.

## The fix of 0.6.0

The store now [stages the recovery, and needs two further orders](../forced-recovery.md) from the running command. That replaced the deadline and everything in the section above.

**Tests.** `TestForcedRecoveryThatTimedOutBeforeItsStoreReadItNeverTakesEffect`, `TestForcedRecoveryThatTimedOutAfterItsStoreAcceptedItNeverTakesEffect`, `TestStoreRefusesToForceAShardThatHasResumed`,
`TestStoreThatWasPausedRefusesALateCommit`, `TestForcedRecoveryDoesNotEndWhileItsStoreMayCommitIt`, `TestFourOfFiveVotersWaitForAPendingForcedRecovery` and `TestVotersWaitForAPendingForcedRecoveryOfALearner`.
