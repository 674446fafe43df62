# A forced recovery began long after its command had timed out

**Found by** a model, as a lead. Another showed it on real processes.

**How it showed.** The chosen store was paused just before the controller's order arrived, and `force-recover` timed out. The operator started the two current stores instead. When the first store continued, it executed the order, and their later writes were deleted.

**Cause.** The order stayed valid for as long as it waited in a socket, and only the controller checked that the shard had no leader.

**Fix.** The order has a deadline on the store's own clock, 2 s after the heartbeat that is due next, so no clocks are compared. The store also refuses it if its replica has a leader again.

**Limit.** A store that has accepted the order completes it, even if its disk stalls or the command is interrupted meanwhile. No reply can tell the operator that in time. A controller of 697cb97 sets no deadline.

**Cost.** The command fails, and must be repeated, if the store needs over 2 s to read the order.

**Tests.** `TestForcedRecoveryThatTimedOutBeforeItsStoreReadItNeverTakesEffect` and `TestStoreRefusesToForceAShardThatHasResumed`.
