# An observer took another user's awareness ID

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A user reconnected while a distant client without a state of its own was connected. Nobody saw her cursor again.

**Cause.** y-websocket repeats the states that it receives. A repetition that arrived after her close gave the observer her client ID, which then was another subject's.
A socket may get only its own ID.

**Fix.** The document remembers the ID and subject of a closed socket for 30 s. A socket of another subject can take that ID only in its handshake, which has no repetitions.
Letting a handshake displace a later claim was rejected, because anyone could then take the ID of a user who set her state late.

The first version kept that record in memory, so a move between the close and the repetition still gave the ID away. It is now a key without a value, which low disks accept.
It is written only while the document has an observer, which a tag marks. Later closes delete it, at the latest that of the last observer.

**Cost.** A tag per join until the socket's first state, a key per close beside an observer, and two range reads per close.
An observer that joined under an earlier release has no tag, and a room at its size limit stores no record.

**Tests.** `TestLateRepetitionDoesNotTakeTheClientIDOfAClosedSocket` and `TestClientIDOfAClosedSocketIsStoredOnlyWhileAnObserverCanRepeatIt`.
