# The hint of `list` ran a room ID in the operator's shell

**Found by.** An independent tester of guards and limits, a model, on real processes.

**Symptom.** Pasting the printed `--after` argument executed a `$(...)` that a client had put in a room ID.

**Cause.** Users' text must stay text. The hint used Go's quoting, in which a shell expands `$` and backquotes.

**Fix.** An ID is printed between single quotes if it is printable and has no `'`, `\` or `!`. Any other is written as octal escapes for `printf`, so none of its
characters reaches the shell's parser or the terminal. The hint ends without a period. A search found no other printed argument that holds a client's text.

The quoting of mvdan.cc/sh was tried first. Bash did not expand its `\uXXXX` in the C locale. A later tester, a model, showed that it still ran commands:
an interactive Bash expands `!`, and dash lacks `$'...'`.

**Cost.** For an ID with a zero byte or a final newline, the hint only suggests a higher `--limit`.

**Test.** `TestShellReadsTheListHintAsTheRoomID`, `TestListHintIsTextInPOSIXAndInteractiveShells` and `TestListHintOmitsAnIDThatAShellWouldChange`.
