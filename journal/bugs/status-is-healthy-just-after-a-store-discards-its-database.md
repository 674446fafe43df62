# The status was healthy just after a store had discarded its database

**Found by.** `TestStoreWithUnreadableTablesIsRepairedUnderLoad`, once, under the race detector. The test kills a second store when the status is healthy. The shards then had no quorum.

**Cause.** This is inferred from the logs, in which the sockets began to wait at about the time of the replacement. A shard's state came from its leader's report alone.
When a store replaces a corrupt database, its own report stops naming the corruption at once, but each leader lists it as a current voter for up to a second more.
In between, the status had no problem. `check-stop` already consulted the voter's own report.

**Fix.** A voter also counts as lagging while it reports that its replica neither leads nor follows.

**Test.** `TestShardIsNotHealthyWhileAVoterReportsThatItCannotVote`.
