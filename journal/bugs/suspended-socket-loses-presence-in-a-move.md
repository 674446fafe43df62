# A suspended socket lost its presence when its room moved

**Found by.** A model tester, on real processes.

**How it showed.** Later joiners never got the value of a replayed socket. At its close `MayHavePresence` was false, so earlier peers showed it for good.

**Cause.** A new owner got each value only from the gateway of its socket, and a suspended socket has none. The same gap followed a rebind whose new gateway had not yet received the value.

**Fix.** Every gateway offers the values that the owner has not confirmed, and a planned move carries them. A socket whose own value is lost anyway closes, so that its client opens a new one. `MayHavePresence` is true for 3 s after a rebind. [The design](../presence-continuity.md) has the details.

**Test.** `TestGatewayOffersOnlyTheValuesThatTheOwnerLacks`, `TestMoveCarriesTheValueOfASocketWithoutAGateway`, `TestArrivalGetsANewSocketIfItsOwnValueIsLost`, and `TestPresenceConvergesDuringFaults` in the simulator.
