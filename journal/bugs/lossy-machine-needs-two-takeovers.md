# The rooms of a lossy machine needed two takeovers

**Found by** a model, with `TestSaturatedHostMachineIsReplacedWithoutAClose`.

**Symptom.** A machine with two hosts lost 30% of its packets. One host was evicted, and the other 0.45 s later, after it had received rooms of the first. Sockets closed in 6 of 40 seeds.

**Cause.** Until a host has measured its loss, its only sign of a fault is a late heartbeat. Each heartbeat that got through erased that sign, although six to twelve gateways kept waiting.
That restarted the time of its stall, and spared it when its neighbor was evicted.

**Fix.** The gateways' evidence now suffices in both places, once there has been a sign of a fault on that machine.

| Change | Seeds of 40 that close sockets | Slowest edit of the others |
|---|---|---|
| Before | 6 | 1.40 s |
| A host that several gateways wait for leaves with its stalled neighbor | 1 | 1.21 s |
| A stall also continues while they wait | 0 | Under 1.2 s |

**Cost.** A host is evicted sooner if a late heartbeat, or the failure of its neighbor, coincides with several bad paths that relays would have repaired.

**Tests.** That test, `TestHostThatSeveralGatewaysWaitForSharesTheFaultOfItsMachine` and `TestStallContinuesAfterAHeartbeatWhileSeveralGatewaysWait`.
