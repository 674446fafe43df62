# Short parallel tasks exceeded the compute timeout

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** 64 tasks of 300 ms were canceled, their room was isolated, and once the host exited.

**Cause.** Each runnable task was charged a whole core. A room must not be charged more CPU time than its process has used.

**Fix.** The process's CPU time is divided among the goroutines that compute. The time until a restart is counted from the cancellation.

**Cost.** A busy host takes a goroutine profile up to once per second while it has tasks, and every 5 s otherwise.

**Test.** `TestParallelTasksAreChargedOnlyTheCPUTimeThatTheyShare`.
