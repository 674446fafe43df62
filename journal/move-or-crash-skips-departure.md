# A move or a host crash skips departures

**Found by.** A review; an independent tester, a model, then showed it on real processes.

**How it shows.** Sockets with relayed cursors close while their busy room moves, or its host crashes. The remaining clients keep some of those cursors: up to 14 of 150 after a move, and up to 7 after a crash.

**Cause.** `applyPresence` in `internal/host/presence.go` queues a departure as an event of its own, which exists only in memory. The close can commit first, and then nothing tells the next owner. The broken rule: a departure follows the close of each socket that has presence.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Compute the departure in the close's turn, and send it with that turn's output, which a replay reproduces.

**Test.** `TestDepartureSurvivesAChangeOfOwnerAfterItsClose` is an expected failure.
