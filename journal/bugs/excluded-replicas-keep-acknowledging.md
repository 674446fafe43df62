# Replicas that a forced recovery had excluded kept acknowledging writes

**Found by** a review, and shown on real processes by an independent tester (a model) in the area of storage.

**Symptom.** Two paused stores resumed after `force-recover`, reached the controller, and acknowledged a write. It was lost when the recovered store returned.

**Cause.** Only a restarting replica looked at the controllers' record of a recovery. The broken rule: a recovery loses writes once.

**Fix.** A replica that learns of a completed recovery never runs again. It learns from a controller, a peer, or a host, which sends the list before its next command.
Every node returns the list to a controller that has restarted. The controllers' existing record could not serve for this, because it also counts attempts, and a failed command would stop the shard for good.
A voter that learns of an attempt therefore stops only until all voters have answered that none was forced. A lease from the controllers was rejected, because edits must continue without them.

**Cost.** After a failed command, the shard needs all its voters or a repeated command, even if no store has restarted.

**What stayed open until 0.6.0.** Two excluded replicas, a host and a gateway that were cut off together kept acknowledging. This report argued that only a lease could stop them,
because the recovery cannot wait for replicas. It can wait for gateways, and [now does](../forced-recovery.md). That design also replaced the waiting after an attempt.

**Tests.** `TestExcludedReplicasStopWhenTheyReachAController`, `TestExcludedReplicasServeNoHostThatKnowsOfTheRecovery`, `TestRunningReplicasStopWhenARecoveryIsDecided`, `TestRecoveryFromARemovedReplicaStopsAllVoters`,
`TestExcludedReplicasThatAreCutOffAcknowledgeNoWrite` and `TestForcedRecoveryIsRefusedWhileAGatewayIsCutOffWithOtherReplicas`.
