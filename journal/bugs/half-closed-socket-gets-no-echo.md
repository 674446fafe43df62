# A client that sent FIN after its Close frame got no echo

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** A plain client sent an edit and a Close frame, and shut down its sending direction. It got 1006, an unknown outcome, although the edit
committed.

**Cause.** The gateway took the end of a connection's input for the end of the connection. A Close frame is answered once the earlier messages have
committed, and the client can still read.

**Fix.** A handler can pause reads at the end of its input, which keeps the connection open. A socket does so if its input, including its backlog, has
the client's Close frame.

A tester of that fix found that a reset behind the Close frame made the gateway's loop spin until the commit. A write had consumed the socket's error, so the
paused connection ignored each hangup event. A connection now remembers a failed write (`TestPausedConnectionReportsAResetThatAWriteHasMet`).

**Cost.** A client that closes its whole connection behind its Close frame counts against the socket limits until its messages commit.

**Test.** `TestHalfClosedClientGetsTheEchoAfterItsMessagesCommit` and `TestWriteAtTheEndOfInputReachesAHalfClosedPeer`.
