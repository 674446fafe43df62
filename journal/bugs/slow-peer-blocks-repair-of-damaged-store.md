# A peer with slow syncs blocked the repair of a corrupt store

**Found by** an independent tester of storage, a model, on real processes. It was a regression of [the conditions for a repair](corrupt-leader-keeps-leading-on-low-disks.md).

**Symptom.** One of three stores needed 1.2 s per sync, and another had damaged replicas in a corrupt database. That store was not repaired within 100 s, and every commit waited for the slow disk.

**Cause.** A peer counted toward the quorum of a repair only if its disk was fit for a leader, which one sync of 1 s rules out.

**Fix.** A peer counts until a sync has taken 4 s. That is below the 5 s for which the corrupt store must be redundant, so a disk that stopped under a write before that period still prevents the repair.

**Cost.** Shards whose replica on the corrupt store was intact commit through the slow disk during the repair. A disk that stops in the last 4 s of that period is not noticed in time; before, that was 1 s.

**Limit.** A peer whose syncs keep taking 4 s or more still delays the repair. So can syncs of over 2 s, if the peer [trails a busy shard](corrupt-store-misjudges-its-redundancy.md).

**Test.** `TestPeerCountsTowardRedundancyWhileItCompletesSlowSyncs`.
`TestPeerWithSyncsOfFiveSecondsDoesNotPreventARepair` is expected to fail.
