# A late commit wrote an erased value back into the logs

**Found by** an independent tester of backups (a model), on real processes.

**Symptom.** A host was paused with a commit unanswered. The room continued elsewhere, a value was deleted, and `erase` succeeded.
When the host resumed, the value was in the log of every store again. The room's state was not affected.

**Cause.** A leader logged every commit with its payload, and only the application of the entry refused a fenced one.
The same held for the current owner's retry of a commit that had already been applied.

**Fix.** The leader checks each commit against its applied header. If the commit is fenced or already applied, it logs an `OpLoad` with the same epoch and sequence number instead.
A load has the same condition and no payload. Every release applies it alike, and the status still comes from a quorum, in log order.
If the local check were wrong, as on a deposed leader, the load would report a gap and change nothing.
A refusal without logging was rejected, because it would let a deposed leader answer, and overtake the room's earlier commands.

The applied header suffices. A leader accepts commands only after it has applied all earlier terms, and `erase` fails unless every replica has applied the room's last commit.
A copy that arrives while the original or the takeover is still in the pipeline is logged with its payload, behind them and ahead of the room's later commands.

**Cost.** One more header lookup per commit on the leader, not measured. A leader of an earlier release still logs such payloads.

**Tests.** `TestLateCommitIsAnsweredWithoutLoggingItsValues` and `TestRetryIsAnsweredInLogOrder`.
