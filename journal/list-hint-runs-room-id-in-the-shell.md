# The hint of `list` ran a room ID in the operator's shell

**Found by.** An independent tester of guards and limits, a model, on real processes.

**Symptom.** Pasting the printed `--after` argument executed a `$(...)` that a client had put in a room ID.

**Cause.** Users' text must stay text. The hint used Go's quoting, in which a shell expands `$` and backquotes.

**Fix.** It uses the quoting of mvdan.cc/sh, which also escapes characters that a terminal would interpret, and ends without a period. A search found
no other printed argument that holds a client's text.

That quoting writes an unprintable code point as `\uXXXX`, which Bash does not expand in the C locale, where the test failed. The hint now has the escapes of its bytes.

**Cost.** One dependency.

**Test.** `TestShellReadsTheListHintAsTheRoomID`.
