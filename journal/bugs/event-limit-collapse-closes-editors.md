# The event limit cut a room's throughput until its editors closed

**Found by.** An independent tester of the input limits' fix, a model, on real processes. It was a regression of that fix, and was never released.

**Symptom.** With commits of 100 ms and a handler that was 76% busy, all ten editors closed with 1013.

**Cause.** A limit must not leave the room idle while events wait. At the lowest credit it fell to one event, so the handler rested during every
commit.

**Fix.** It falls no lower than its initial 8.

**Cost.** Each gateway keeps 8 events in a slow room. By calculation, a burst of joins through 40 gateways can therefore time out if `OnOpen` takes
about 29 ms or more.

**Test.** `TestEventLimitKeepsTheReceiverBusyDuringCommitsAtTheLowestCredit`.
