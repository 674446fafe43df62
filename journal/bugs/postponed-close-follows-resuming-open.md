# A postponed `OnClose` followed the open that resumed its session

**Found by.** A review of migrations; an independent tester, a model, then showed it on real processes.

**Symptom.** After a failed migration was corrected, the application saw open, open, and a minute later the first socket's close.

**Cause.** A session's close must precede its next open. The postponed close was a timer, which a resume did not look for.

**Fix.** `closePreviousSocket` also queues the session's stored close. If a migration still blocks it, the resume is refused.

**Cost.** A session cannot resume, and gets 1011, while its previous `OnClose` needs a migration that fails. A resume reads the room's stored closes.

**Test.** `TestPostponedClosePrecedesTheOpenThatResumesItsSession`, which used to expect the wrong order, and
`TestResumeIsRefusedWhileAMigrationBlocksThePreviousClose`.
