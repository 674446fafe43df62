# The checker excused a delay that spared one route

**Found by** a model's review of the excuse for shared delays, in the simulator.

**Symptom.** Three of four routes had round trips of 3 s. With 40 sockets on 10 loops, the checker excused three sockets.

**Cause.** Each loop probes through its own sockets, and any three routes sufficed. A loop without a socket on the fast route did not know of it.

**Fix.** Each route counts the joined sockets of all loops. A loop measures no delay while a route in use lacks its probe.

**Cost.** A loop with fewer sockets than routes excuses nothing.

**Test.** `TestCheckerExcusesNoDelayThatSparesARouteOfAnotherLoop`.
