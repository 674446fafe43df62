# An alarm in the very far future fired at once

**Found by.** An independent tester of the application API, a model, saw it once.

**Symptom.** `SetAlarm(time.Unix(1<<62, 0))` ran `OnAlarm` immediately.

**Cause.** The conversion to milliseconds overflowed.

**Fix.** The time is clamped first, to about 140 million years.

**Cost.** None.

**Test.** `TestAlarmBeyondTheRangeOfMillisecondsKeepsItsSign`.
