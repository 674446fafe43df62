# An exit got healthy suspects confirmed if `main` needed much memory

**Found by.** An independent tester of [the fix for a loop of kills](second-shared-process-starts-a-kill-loop.md), a model, on real processes.

**Symptom.** `main` loads 350 MB, and hosts have `--max-memory-bytes 1GiB`. One room calls `os.Exit` in a turn. Two or three healthy rooms end up
confirmed and unusable, in 2 of 2 runs. With 2 GiB none does. 7e1453c also closes their sockets, but confirms no room.

**Cause.** The pool started processes without regard to memory, and then took the memory of `main` itself for evidence against a room. The same memory
counted toward `--max-isolated-memory-bytes`, so a confirmed room could never start.

**Fix.** Only a process's growth after `main` is evidence, or counts toward that limit. A process that is killed during `main`, or whose `main` alone does not fit,
blames no room. The pool starts a process only if `main` fits, and otherwise uses the shared one. An event can fail only in a process of its own, so if just one
fits, an event that was interrupted twice takes the shared one's memory. A shared process that ends before it has run a room is replaced after 5 s.

With 60 busy rooms and a `main` of 350 MB and 1 s, one run each: a healthy room was confirmed and unusable before, and only the faulty one is confirmed now.
One socket closed in both runs.

**Cost.** If only one process fits, each fault makes the host's other isolated rooms wait for `main` [at least twice](busy-room-keeps-the-only-isolated-process.md), and a suspect's event runs three times
before it fails. A fault outside turns is then not confirmed. If none fits, isolated rooms cannot run on that host, and their events [wait for up to 5 minutes](released-room-waits-for-memory-forever.md).

**Test.** `TestExitConfirmsNoHealthySuspectIfOnlyOneProcessFits`, `TestMemoryOfMainDoesNotCountAgainstAConfirmedRoom`,
`TestGrowthOfTheHostConfirmsNoSuspectWithALargeMain`, `TestKilledIdleSharedProcessIsRestarted`.
