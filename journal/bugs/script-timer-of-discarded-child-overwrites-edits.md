# The timer of a child's discarded instance overwrote confirmed edits

**Found by.** A model tester, on real processes.

**Symptom.** A child started an interval in its constructor. After 20 s without use, or a restore, the old instance's interval ran beside the new one, and wrote its stale copy of a list.

**Cause.** Timers belonged to the room, and ended only with the root's instance.

**Fix.** [Timers belong to instances](../script-timers.md). They end with a deletion, an abort or a restore, and keep an idle child in memory.

**Test.** `TestTimerEndsWithTheInstanceThatSetIt`, `TestIdleChildWithATimerKeepsItsInstance`. They replace a test that required the opposite of the manual.
