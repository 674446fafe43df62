# An echo behind an uncommitted volatile message was ignored

**Found by.** An independent tester, a model, on real processes.

**Symptom.** A session streamed volatile messages through a move, and echoed the epoch message. A frame of 3 s that followed 0.1 s later closed it with 1013 after 1.9 s, although that frame has 10 s.

**Cause.** The gateway recorded an echo as output for the whole socket, which would also have ended the handoff deadline of its earlier frames. It therefore ignored the echo of a socket with uncommitted input,
and relied on that input's acknowledgment. A volatile message has none. A plain socket had the same defect if a frame without output was uncommitted at the end of the handoff.

**Fix.** Each frame records whether it follows the echo. Earlier frames, including volatile ones, keep the 2 s limit, and the next handoff clears the record.

**Cost.** The end of a handoff visits the stream's sockets and events once more.

**Tests.** `TestEchoBehindAnUncommittedVolatileMessageAppliesOnlyToLaterFrames`, `TestPlainFrameAfterAHandoffHasTheStallTimeoutBehindOneWithoutOutput` and `TestFrameBehindAnEchoHasTheDeadlineOfTheNextHandoff`.
