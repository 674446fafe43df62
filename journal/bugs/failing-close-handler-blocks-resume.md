# A failing `OnClose` blocked every resume of its session

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** While the room still held the session's previous socket and its `OnClose` failed, each resume got 1011, for up to 60 s.

**Cause.** A failed `OnClose` must still remove its socket. Here it ran in the open's transaction, whose rollback restored that socket and refused the
new one.

**Fix.** resume.go consumes such a close alone, and the open runs again. After a timeout or a crash it is unknown which handler was at fault, so the
open fails and the close gets a turn of its own. Always using two turns was rejected: a resume that `OnOpen` refuses would then close the previous
socket.

A model later found two more ways by reading. An `OnClose` that ignored a turn-size error failed the turn only after `OnOpen`, so the size is now checked between them.
If only both handlers together exceed it, the close gets a turn of its own.

**Cost.** In that last case one resume still fails. An open that exceeds any limit closes its session's previous socket.

**Test.** `TestFailedCloseHandlerOfThePreviousSocketDoesNotFailTheResume`, `TestTimeoutOfAResumeGivesThePreviousCloseItsOwnTurn`,
`TestCloseHandlerThatIgnoresTheTurnSizeDoesNotFailTheResume`, `TestCloseAndOpenThatExceedTheTurnSizeTogetherFailOnlyOneResume`.
