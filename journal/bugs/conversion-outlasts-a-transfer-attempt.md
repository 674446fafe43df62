# A long conversion that begins during a transfer makes the client reconnect

**Found by.** An independent tester of upgrades, a model, on real processes.

**Symptom.** A gateway asked a session to transfer, and the room then began a migration of over 25 s. At its end the client reconnected, with the reason "an abandoned attempt took the socket". No edit was lost.

**Cause.** The rebind waits behind the steps, and the client abandons its attempt at the connect timeout. The rebind then still runs, and ends the old connection.
A gateway postpones a request during a conversion, but cannot withdraw one that it has sent.

**Fix.** None. Removing the timeout was rejected: an attempt at a hung gateway would block every later one. Restarting it at each repeated request has the same flaw.
The old gateway could tell the client of the conversion's progress, which needs a new message in the gateway and in both clients.

**Test.** "an attempt outlasts a conversion of its room" in `sdk/js/test/transfer.test.js` is an expected failure. A fix with such a message must also send it there.
