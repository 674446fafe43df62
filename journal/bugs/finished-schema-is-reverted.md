# A restart after `rollout finish` reverted rooms to the old schema

**Found by.** A model tester, on real processes.

**How it showed.** The only host of the finished build crashed, and restarted with `--canary`. It reverted 5 of 5 rooms, and handed them to the old build.

**Cause.** The flag applied because no regular host of that build was left, and a canary host reverted any room that no regular host could read.

**Fix.** A build whose schema is finished always joins as regular, and rooms are reverted only while a rollout with a higher schema is unfinished. A related gap is closed too: another build with any higher schema could start while an aborted rollout had rooms left, and its `finish` then ended their count.

**Cost.** The rollout of a corrected build starts only after that build has reverted the remaining rooms.

**Tests.** `TestFinishedSchemaIsNeverReverted`, `TestOtherBuildWaitsForTheRoomsOfAnAbortedSchema`.
