# On Node's own WebSocket, a message above 128 MiB never arrived

**Found by.** A model tester, on real processes.

**Symptom.** Each attempt downloaded 128 MiB of a snapshot and ended with 1006, forever.

**Cause.** The client removed the limits of the package `ws` only. Node's WebSocket takes its own from its dispatcher.

**Fix.** For that class, the client passes a dispatcher without limits, which forwards to the global one, so a proxy still applies. It recognizes the class by the option's name in its source. A test of the global variable would also match `ws` or jsdom, which programs assign to it, and which would lose the subprotocol. A subclass keeps the limit.

**Test.** `sdk/js/test/large-message.test.js`, which needs Node 22 for this case. It passed on 22.24, 24.24 and 26.15.
