# A closed session stayed resumable

**Found by.** A reviewer, a model, in the changelog.

**How it showed.** A session of a quiet room that had changed its owner could be resumed a day after its socket had closed, instead of for 11 minutes.

**Cause.** To save an activation, up to 16 closed sessions set no alarm. The next owner then found an overdue session, and gave it the grace period of 50 s that protects against a wrong clock.

**Fix.** Every closed session sets the room's alarm. Nothing cheaper keeps both bounds: unless an owner has measured the grace period, a resume after a day looks like an immediate one under a clock that is a day ahead.
Sessions that an earlier release closed get their alarm at the room's next change of a timer.

**Cost.** A room that was released is activated once more, 10 minutes after its last session has closed. That takes an acquire, two commits and a release, and postpones the pruning of an empty room by 11 minutes.

**Tests.** `TestSessionIsNotResumedLongAfterItsTimeout`. `TestLastLeaveCostsACommitAndARelease` counts the additional commands.
