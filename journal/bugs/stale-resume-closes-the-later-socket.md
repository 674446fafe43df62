# An abandoned resume closes the session's later socket

**Found by** an independent tester of the core, a model, on real processes. 697cb97 has it too.

**Symptom.** A client sends a resume to a paused gateway, gives up without its FIN arriving, and resumes through another. When the first gateway continues, the working socket closes with `1013 session resumed on another socket`. No message is lost or repeated.

**Cause.** A resume has no attempt number, so the open that runs last takes the session.

**Open.** The room cannot order two attempts. A fix needs that number in the protocol, and in every client.

**Test.** `TestAbandonedResumeDoesNotCloseTheLaterSocket`, an expected failure.
