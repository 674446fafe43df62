# A half-written secret was loaded if its file had been removed first

**Found by.** A model tester, on real processes.

**Symptom.** A gateway that did not own the file loaded 40 of 64 bytes while the writer still had it open, and refused the tokens of the previous secret.

**Cause.** The watcher counted inotify's opens against its closes. The kernel merges successive equal events, so the writer's open and the watcher's own counted once, and the watcher's close ended both.

**Fix.** The watcher counts nothing. A modification after a creation or an open has a writer until a writer closes the file. After a reader's close, it may be either that or a new timestamp, so it counts for at most a minute.

**Test.** `TestPartialFileIsNotLoadedIfItsOpenIsMergedWithThatOfAReader`.
