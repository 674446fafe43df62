# The first Yjs edit after a takeover loads the whole document

**Found by.** An independent tester of [the fix for stale tabs](yjs-stale-tab-makes-current-tab-lose-edits.md), a model, on real processes. It is a
regression of that fix.

**Symptom.** With 50 documents of 20 MiB, one host crash closed 50 sockets with 1013; 697cb97 closed none. After a move, a keystroke took 1.5 to 3.3 s
instead of 20 ms. Nothing is lost.

**Cause.** `requestDependencies` has no state vector on a new instance, and computes one in the turn for which the handoff deadline waits.

**Fix.** An instance without a vector looks up the last operation of each client on which the edit depends, in that operation's block and in the log, and remembers the result.
It reads the whole document only if one is missing, or for more than 32 clients. A stored vector would have added a write to every keystroke, and a check in a later turn would only have delayed the next keystroke.

**Cost.** The lookup does not see a gap before an operation that exists. The author of that operation was asked for the gap when it was stored.

**Test.** `TestFirstEditAfterACrashDoesNotLoadTheDocument`.
