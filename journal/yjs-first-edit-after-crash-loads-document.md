# The first Yjs edit after a takeover loads the whole document

**Found by.** An independent tester of [the fix for stale tabs](yjs-stale-tab-makes-current-tab-lose-edits.md), a model, on real processes. It is a
regression of that fix.

**Symptom.** With 50 documents of 20 MiB, one host crash closed 50 sockets with 1013; 697cb97 closed none. After a move, a keystroke took 1.5 to 3.3 s
instead of 20 ms. Nothing is lost.

**Cause.** `requestDependencies` has no state vector on a new instance, and computes one in the turn for which the handoff deadline waits.

**Fix.** Open, and not attempted yet. The check could run in a later turn, or use a stored vector. The fix that caused this stays, because the earlier
bug lost edits.

**Test.** `TestFirstEditAfterACrashDoesNotLoadTheDocument`, an expected failure.
