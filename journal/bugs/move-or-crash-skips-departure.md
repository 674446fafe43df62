# A move or a host crash skips departures

**Found by.** A review; an independent tester, a model, then showed it on real processes.

**How it shows.** Sockets with relayed cursors close while their busy room moves, or its host crashes. The remaining clients keep some of those cursors: up to 14 of 150 after a move, and up to 7 after a crash.

**Cause.** The host queued a departure as an event of its own, which exists only in memory. The close could commit first, and then nothing told the next owner. The broken rule: a departure follows the close of each socket that has presence.
It was also lost if the owner lacked the value, as after a crash of both gateway and host, or the object's type.

**Fix.** A gateway keeps the last value of a closed socket until its departure arrives. It requests that departure from each new owner, and discards a second one. `internal/protocol/departure.go` has the rules.
Computing the departure in the close's turn was rejected, because the owner may not have the value then. The notices use an existing kind of output, so the stored format is unchanged.

**Cost.** About 30 more bytes of output per close. An empty departure now needs a commit. `Departure` can run more than once for a socket.
During an upgrade, an old gateway can deliver two departures, and an old owner can still skip one.

**Tests.** `TestDepartureSurvivesAChangeOfOwnerAfterItsClose` in `internal/host`. `TestDepartureFollowsTheCrashOfBothGatewayAndHost` and `TestDepartureWaitsForAnOwnerWithTheTypeOfItsObject` in the simulator.
