# `rebalance-gateways` stopped during an election

**Found by** `TestRebalanceEqualizesGatewaysAtItsRate`, once, on a busy machine.

**Symptom.** The command failed with `a shard is unavailable`, although no node had failed.

**Cause.** It reads the status four times per second, and failed at the first one with a shard that had no leader. An election or one late heartbeat of a store suffices for that, and a large rebalance takes many minutes.

**Fix.** It closes nothing while a shard is unavailable, and fails only if that lasts for `--timeout`.

**Tests.** `TestRebalancePausesDuringAnElection` and `TestRebalanceStopsIfAShardStaysUnavailable`.
