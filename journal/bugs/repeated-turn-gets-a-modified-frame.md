# A repeated turn got the frame that its first attempt had modified

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** A handler decoded `frame.Data` in place. Two large migrations made the runtime run the turn again, which decoded the frame twice, and the
wrong value was stored and acknowledged.

**Cause.** A discarded turn must have no effect, but `OnFrame` got the queued event's own bytes.

**Fix.** Every handler gets a copy of its event's data. Requests, large frames and departures already did; small frames and task outputs now do.

**Cost.** One allocation and copy per frame and per task result.

**Test.** `TestHandlerCannotModifyItsEvent`.
