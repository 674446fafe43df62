# After a move, a gateway got one event per slow turn of another

**Found by.** An independent tester, a model, on real processes.

**Symptom.** Three clients of one gateway ran turns of 330 ms. After a move, only 3 edits per second of another gateway's eight editors ran, and they closed with 1013.

**Cause.** A host alternates the gateways' replayed events, so that each gateway gets an answer within the handoff deadline. A stream that always had an uncommitted
event counted as replaying for 192 events, here a minute. Each of its events undid the order that shares the room's time among gateways.

**Fix.** Only events that arrive within the handoff deadline of their stream's attach cause that alternation.

**Cost.** None is known.

**Test.** `TestReattachedGatewayGetsMoreThanOneEventPerLongTurn`.
