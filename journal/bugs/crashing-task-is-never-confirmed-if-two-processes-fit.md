# A crashing task was never confirmed if few child processes fit

**Found by.** An independent tester of [the memory check for child processes](exit-with-large-main-confirms-healthy-suspects.md), a model, on real processes.

**Symptom.** `main` takes 1 s and 135 MB on hosts of 512 MiB. A task calls `os.Exit`, and its room restarts it. The room ends the shared process every 2 s and stays `suspected`.
The same happens with 1 GiB beside 8 busy rooms.

**Cause.** Only a crash in a process of its own confirms the room, and it never got one. The two shared processes held all memory.
With more memory, the healthy rooms whose turns the crash interrupted asked first, and a process in a turn was never replaced.

**Fix.** A room that needs its own process may end one of two shared ones. A room whose task ran at the crash may also replace a process in a turn, except in its first.

**Cost.** The rooms of the ended process repeat their turns in the remaining shared one, and their tasks are interrupted. If only one process fits, the task is still not confirmed.

**Test.** `TestCrashingTaskIsConfirmedIfTwoProcessesFit`.
