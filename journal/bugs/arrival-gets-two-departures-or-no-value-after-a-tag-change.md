# A transferred socket could get two departures, or miss a value after regaining a tag

**Found by.** A model tester, by reading. The simulator then showed a second departure on release 0.6.0.

**How it showed.** A client got a departure on its old gateway, and the replacement that its new gateway had requested. A socket that lost and regained a relay's tag within 10 s of a transfer got no value again.

**Cause.** A replacement went to all sockets of its gateway. The list of delivered values ignored tags.

**Fix.** A replacement omits the sockets that were rebound after the first departure. A summary applies only to the scopes that the socket has had ever since its rebind.

**Test.** `TestReplacementOmitsASocketThatArrivedAfterTheFirstDeparture`, `TestArrivalGetsAValueAgainWhenItRegainsItsTag`.
