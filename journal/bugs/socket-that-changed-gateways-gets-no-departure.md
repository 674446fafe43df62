# A socket that had changed gateways got no departure

**Found by.** Three model testers, on real processes.

**How it showed.** A client showed a closed peer's cursor for good, in three ways. It transferred after a move in which the peer had no gateway. It replayed after the peer's gateway and the host had crashed together. Or it replayed after a gateway that was cut off had relayed it the peer's first value.

**Cause.** Only the client's old gateway had the value, so only that could request the departure. Other gateways discarded a departure that they had not requested.

**Fix.** Gateways offer such values to the owner, and all deliver a socket's first departure. Until the owner confirms a value, the client gets no position, and a first relayed value revokes its last one. After a transfer, a departure that does not come closes the socket. [The design](../presence-continuity.md) has the details.

**Test.** `TestArrivalGetsOneDepartureOrANewSocket`, `TestPositionIsRevokedUntilTheOwnerHasAFirstValue`, and `TestPresenceConvergesDuringFaults` in the simulator.
