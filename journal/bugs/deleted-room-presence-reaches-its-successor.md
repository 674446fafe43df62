# A departure from a deleted room reached its successor

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** A client whose open arrived during the turn that deleted the room got a departure frame with a former member's last presence.

**Cause.** Nothing of a deleted object may reach a namesake. A departure waits in the queue and named its object by prefix, which all roots share.

**Fix.** It also carries the room's last ID, as a close record does, and a root with a higher ID ignores it. That field never leaves the host.

**Cost.** None.

**Test.** `TestDepartureFromADeletedRoomDoesNotReachItsSuccessor`.
