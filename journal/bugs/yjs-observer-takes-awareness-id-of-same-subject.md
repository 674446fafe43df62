# An observer took the awareness ID of a closed socket of its own subject

**Found by** an independent tester of applications (a model), on real processes.

**Symptom.** An anonymous y-websocket client connected without a state, and another client left. Nobody got the first one's later states until it reconnected.

**Cause.** The client repeated the other's last state after that socket's close. The [record of closed sockets](yjs-observer-takes-over-awareness-id.md) protected the ID only from other subjects,
so the repetition gave the observer that ID for good, and its gateway discarded its own.

**Fix.** Such a claim is provisional. The room forwards and keeps the socket's states itself, so it sees each of them.
The claim ends when the socket repeats the removal or sends another free ID, and becomes final with its first state after the record has expired.

Refusing the ID for 30 s was rejected: a client that reconnects without a state and then sets one sends the same message, and would be invisible for that long.
The clock would tell the two apart, but only gateways see the last one.

**Cost.** A client that reconnects without a state takes a turn per change of its state, until 30 s after its previous socket's close. That needs an observer at the time of the close.
Each join lists one more tag.

**Test.** `TestClientIDOfAClosedSocketOfTheSameSubjectIsProvisional`.
