# `check` accepts a dropped frame of a closed socket

**Found by.** An independent tester, a model, which tested upgrades.

**How it shows.** In a handwritten history, a socket sends two edits and closes without a reply. A later snapshot has only the second edit, or has both in reverse order. `check` reports that P2 held. The fault is the checker's: no cluster is known to have produced such a history.

**Cause.** `inferEdit` in `internal/lab/history/state.go` explains a snapshot with any unanswered edit, and `checkSendOrder` covers only edits that some socket received. The unchecked rule: a closed socket's applied edits are a prefix of those that it sent.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Require that the earlier edits of an inferred edit's socket fit into earlier versions.

**Test.** `TestSnapshotMustContainAPrefixOfAClosedSocketsEdits` is an expected failure.
