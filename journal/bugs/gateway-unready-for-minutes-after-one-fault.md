# A gateway stayed unready for 20 minutes after one fault

**Found by** the simulator: `TestSocketsMoveBetweenGatewaysDuringFaults` with seed 1284, and `TestSeeds` with seed 1149.

**Symptom.** A gateway was slow for 3 s. Two minutes after the last fault, it still failed its readiness check.

**Cause.** The other of two gateways restarted several times. Each time, the controller returned the slow one to service for lack of others, and then degraded it again.
That counted as four relapses, each of which multiplied the hold by four. It had not mattered while a degraded gateway was ready as soon as its fault ended.

**Fix.** A fault that never ended is no relapse, for any role. Real relapses needed a decision too:

| Option | Result |
|---|---|
| Ready as soon as the fault ends | Rejected. A gateway that is slow only under load would get new clients at once. |
| The hosts' limit of 20 minutes | Rejected. That protects rooms from repeated pauses, and a gateway's relapse pauses none. Meanwhile its capacity is lost, and a deploy that waits for readiness stops. |
| **A limit of one minute, and a return at once if the others would be over 90% busy** | Chosen, without a measurement. |

**Cost.** A gateway that is slow only under load takes new clients about once a minute, until it is degraded again.

**Tests.** `TestOneFaultIsNoRelapseWhileTheOtherGatewaysRestart`, `TestGatewayReturnsWithinAMinuteAfterAnyNumberOfRelapses` and `TestRecoveredGatewayReturnsAtOnceIfTheOthersLackCapacity`.
