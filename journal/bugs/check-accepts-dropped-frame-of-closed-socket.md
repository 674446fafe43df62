# `check` accepted a dropped frame of a closed socket

**Found by.** An independent tester, a model, which tested upgrades.

**Symptom.** In a scripted history, a socket sends two edits and closes without a reply. A later snapshot has only the second edit, or has both in
reverse order. `check` reported that P2 held. The fault was the checker's: no cluster is known to have produced such a history.

**Cause.** `inferEdit` explained a snapshot with any unanswered edit, and `checkSendOrder` covered only edits that some socket received. The rule is
that a socket's applied edits are a prefix of those that it sent.

**Fix.** An edit that a snapshot shows implies the earlier edits of its socket, in the count that also serves `checkSendOrder`. A put that a snapshot
cannot contain ends its socket's prefix. The unobserved versions must lie between these two bounds. An implied put that another socket may have
overwritten is still accepted, as it must be.

**Cost.** One pass over the edits with an unknown outcome, for the first snapshot of an object after an unobserved version.

**Test.** `TestSnapshotMustContainAPrefixOfAClosedSocketsEdits` and `TestEveryPrefixOfAClosedSocketsEditsIsAccepted`.
