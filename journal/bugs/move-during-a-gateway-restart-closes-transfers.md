# A move during a gateway's restart closed transferring sockets

**Found by.** A model tester, on real processes.

**How it showed.** 1 to 38 of 150 Go clients got 1013 `lost output`, without any fault, in a type with a `Departure`.

**Cause.** A move discards the queued departures, so the old gateway requested them. It then aborted each transfer that awaited one, because the new gateway would have discarded it. Over 64 unsent relayed values could cause such a request without a move.

**Fix.** Every gateway delivers a first departure, so the wait and its abort are deleted. A message takes 256 KiB of relayed values instead of 64 values.

**Test.** `TestArrivalGetsOneDepartureOrANewSocket`, and the profile "presence in deploys" of `TestPresenceConvergesDuringFaults` in the simulator.
