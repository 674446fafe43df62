# Limited network interfaces close sockets

**Found by** models, in runs on [fleets](../fleet-0.2.0.md) and in [zone cuts](../zone-heal.md). Each case was run again in the simulator, and none on real machines. A gateway whose traffic is mostly that of large rooms now [keeps its other sockets](../slow-gateways.md).
The tests are expected failures in `internal/lab/sim/capacity_knownissue_test.go`.

| Case | Result | Test |
|---|---|---|
| A zone is cut off for 10 s, and host machines have 1,750 kB/s | In three seeds, the other zones' sockets close 7,299 to 7,761 times. Under a quarter of the 9,000 clients have a socket 10 s after the heal. 2,500 kB/s closes none. | `TestZoneHealOverSlowerHostInterfacesClosesNoOtherSocket` |
| A gateway machine has 30% of the packet rate that it needs | About 1,700 closes, and a pause above the limit, in three of four seeds. 40% closes none. | `TestGatewayMachineWithThreeTenthsOfItsPacketRateKeepsItsSockets` |
| A gateway machine has only small rooms, and 30 to 60% of the bandwidth that it needs | With 1,200 such rooms and 15 s, 1,689 closes at 30%, 81 at 45% and 4 at 60%, without a deploy. The [overload policy](../slow-gateways.md) has no spectators to slow, and transfers begin too late. | `TestGatewayWithOnlySmallRoomsAndAThirdOfItsBandwidthKeepsItsSockets` |
| Twelve hosts restart 400 ms apart, on machines that usually send 310 kB/s | In one seed each, 4,611 closes at 500 kB/s, 675 at 750, 50 at 1,000 and none at 2,500. | `TestDeployOverSlowHostInterfacesClosesNoSocket` |

**Cause.** It was not examined again. Earlier runs found that rejoins and handshakes [fill the interfaces](../admission.md) that edits need, and a gateway's plain sockets cannot move to another machine.

The first case is worse than the 0 to 238 closes that [admission](../admission.md) recorded. 697cb97 has 7,472 to 7,507, so the change is older than that release.
The third case stands for the closes of the fleets' deploys. It has 180 gateways but only 4,500 sockets, and may not share their cause.
