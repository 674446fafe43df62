# An `OnUpdate` that closed its author or deleted its document was rolled back

**Found by.** An independent tester of applications (a model), on real processes.

**Symptom.** If `OnUpdate` closed or revoked a Hocuspocus author, or deleted the document, the turn failed. The client got 1011, resent its edit and failed again, so the revocation never took effect.

**Cause.** The code after `OnUpdate` used the socket and the object as if both still existed: for the acknowledgment, the alarm, the answer to a state vector, and a departure.

**Fix.** Each of those steps is skipped for a closed author or an unloaded object. The alarm is also set before `OnUpdate`, in case that aborts the instance.

**Cost.** None. A closed author gets no acknowledgment, and its next handshake confirms the update.

**Test.** `TestOnUpdateCanCloseRevokeAndDelete`, `TestOnUpdateCanDeleteAfterPost` and `TestOnUpdateCanAbortTheInstance`.
