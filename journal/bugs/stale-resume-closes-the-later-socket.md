# An abandoned resume closes the session's later socket

**Found by** an independent tester of the core, a model, on real processes. 697cb97 has it too.

**Symptom.** A client sends a resume to a paused gateway, gives up without its FIN arriving, and resumes through another. When the first gateway continues, the working socket closes with `1013 session resumed on another socket`. No message is lost or repeated.

**Cause.** A resume has no attempt number, so the open that runs last takes the session.

**Fix.** A client numbers its connections in `roomd_attempt`. The session stores the highest number that has had it, also after its socket has closed, and the room refuses a lower one
without any other effect. That includes an open that fails without running, which used to close the previous socket too. A client that sends no number behaves as before, because nothing else can order its attempts.

**Tests.** `TestAbandonedAttemptDoesNotCloseTheLaterSocket`, and `TestRefusedOpenLeavesTheSocketOnItsConnection`.
