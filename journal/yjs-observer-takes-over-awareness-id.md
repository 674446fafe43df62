# An observer took another user's awareness ID

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A user reconnected while a distant client without a state of its own was connected. Nobody saw her cursor again.

**Cause.** y-websocket repeats the states that it receives. A repetition that arrived after her close gave the observer her client ID, which then was another subject's.
A socket may get only its own ID.

**Fix.** The instance remembers the ID and subject of a closed socket for 30 s. A socket of another subject can take that ID only in its handshake, which has no repetitions.
Letting a handshake displace a later claim was rejected, because anyone could then take the ID of a user who set her state late.

**Remaining.** The record is in memory. If the instance is lost between the close and the repetition, as in a move, the observer still takes the ID.

**Cost.** One map entry per recent close.

**Tests.** `TestLateRepetitionDoesNotTakeTheClientIDOfAClosedSocket`.
