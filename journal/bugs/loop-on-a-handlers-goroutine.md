# A loop on a handler's goroutine was not detected (partly open)

**Found by.** A review.

**Symptom.** Each event could leave one more goroutine that took a core of the host.

**Cause.** The compute timeout saw only tasks.

**Fix.** A room whose other goroutines compute for that long between its turns is isolated. The host does not restart, because a pool of workers for all rooms
has the label of its first user. **Open:** the goroutines that already loop remain. A task's loop that often blocks cannot be told from a healthy task, and Go
cannot measure an instance's undeclared memory. A bug still ends one host for each room that reaches it.

Go cannot stop a goroutine, so only a restart ends such a loop, and a busy pool would then end a healthy host. Summing a task's computation across its waits
would cancel a healthy task that streams for hours, which the manual allows. Neither was built.

**Cost.** A pool that never idles can get one healthy room isolated.

**Test.** `TestGoroutineThatLoopsBetweenTurnsIsolatesItsRoomOnce`. `TestTaskLoopThatOftenBlocksIsCanceled` and `TestGoroutineThatLoopsForAnHourRestartsItsHost` are expected to fail.
