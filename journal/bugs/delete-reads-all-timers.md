# `Delete` read all timers of a room in one turn

**Found by.** An independent tester, a model, which tested [an earlier fix](deleted-room-with-alarm-is-not-reported.md).

**How it showed.** A `Delete` that left a room without children took 0.97 s instead of 0.19 s with 300,000 alarms. The time grew with the alarms, towards the turn timeout.

**Cause.** `deleteOrphanedAlarms` read every timer in the turn of `Delete`, whose cost must not depend on the amount of stored data.

**Fix.** It reads 10,000 timers, and stores the next key in a timer that is due at once. That timer's turn continues, and runs no application code. It stops if the room has a child again, because the deletion of the last child starts anew.
One range deletion was reasoned, not built: alarms share their key range with the timers of sessions, tasks and closes, and one that was not written back would be lost.

**Cost.** A room with more timers is reported as deleted only after those turns. An earlier release ignores the new timer, and leaves the other timers until they fall due.

**Test.** `TestDeleteReadsABoundedNumberOfTimers`.
