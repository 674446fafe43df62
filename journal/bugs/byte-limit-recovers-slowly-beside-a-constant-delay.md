# A gateway's byte limit closed spectators beside a delay that it could not shorten

**Found by** a model, when an unrelated change of timing failed `TestGatewayWhoseDelayIsIndependentOfItsBytesKeepsItsSpectators`.

**How it showed.** With 200 ms added to a gateway's round trips, a spectator closed with 1013 in 3 of 18 seeds.

**Cause.** The limit's target rises to 250 ms as the spectators fall behind. But the capacity grew faster than 3% per update only while the delay was below 50 ms, which is half of the initial target.
With transfers taking four fifths of the rate, the other spectators reached their lag limit first.

**Fix.** The growth accelerates while the delay is 50 ms below the current target. At the initial target, that is the same rule. None of the 18 seeds closes a socket.

**Test.** `TestCapacityRecoversQuicklyBesideADelayThatNoLimitShortens`.
