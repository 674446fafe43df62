# An exit gets healthy suspects confirmed if `main` needs much memory

**Found by.** An independent tester of [the fix for a loop of kills](second-shared-process-starts-a-kill-loop.md), a model, on real processes.

**Symptom.** `main` loads 350 MB, and hosts have `--max-memory-bytes 1GiB`. One room calls `os.Exit` in a turn. Two or three healthy rooms end up
confirmed and unusable, in 2 of 2 runs. With 2 GiB none does. 7e1453c also closes their sockets, but confirms no room.

**Cause.** `isBlamelessSuspect` takes the memory of `main` itself for evidence that the room has exhausted its process's memory.

**Fix.** Open, and not attempted yet. Only a process's growth after `main` should count.

**Test.** None yet.
