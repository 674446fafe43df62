# Repeated recalls starved their own gateway

**Found by.** An independent tester, a model, on real processes. The [fix for bursts](burst-of-one-socket-closes-other-editors.md) had caused it.

**Symptom.** Another gateway's clients ran turns of 2.5 s. One client sent three cheap edits, and four others one each. None ran, and all five sockets closed with 1013.

**Cause.** A gateway cannot tell whose turns it waits for, so it recalled its events. The host answered at the end of the running turn, and at once began the other gateway's next one.
The events came back too late for that, and were recalled again.

**Fix.** The host knows whose turns use the time. It returns events only at the end of the stream's own turn, or if the stream's turns have used 50 ms since its last successful recall.
So a gateway gets turns between any two recalls. During another gateway's turn, the host answers at once, and keeps the stream's first event, which holds its position.

**Cost.** A gateway that waits behind other gateways can repeat a refused recall every 200 ms. Each pauses its input to the room for one round trip.

**Test.** `TestRecallsDoNotStarveTheirOwnGateway`.
