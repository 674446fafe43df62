# A copy of a running store made the original unready

**Found by.** A model that tried situations from other projects' bug reports on 5ba02f37, on real processes.

**Symptom.** A copy of a store's directory was started with the same ID on another port. The original failed 60% of its readiness
probes, and `check-stop` of another store failed.

**Cause.** The controllers refused the copy, but the stores know their peers by ID. Each heartbeat of either process replaced the peer's address, which closed the links to the other.

**Fix.** While the process that the view lists sends heartbeats, a store refuses every other process with that ID. To Raft that is a partition,
so no safety argument changes. The first process to connect could not have that priority: after one pause of the original, the stores would keep the copy while the controllers keep the original.

**Limit.** The controllers still read the copy's disk history, which can invalidate the original's lineage token. By the code, that can only make a later restart wait for more evidence. It was not tested.

**Test.** `TestCloneOfARunningStoreDoesNotAffectTheOriginal`. Without the fix, the original failed 38 and 23 probes within 2 s in two runs.

## Open: a replaced original that resumes

Start a copy of store 0, and pause the original for 7 s, so that the copy takes its place. Cut off store 2, and write through the copy and store 1.
Then cut off those two instead, and resume the original. It elects a leader with store 2, without the acknowledged write, and the shard stops with `two histories`.
That happened in 4 of 4 runs on real processes, and in 1 of 1 with 0.5.0. No client got a wrong answer. If the original is restarted instead, the shard resumes with every write.

By reading, `isFromDuplicate` refuses an unlisted process only while the listed one sends heartbeats, and a process that never restarted votes without a recovery.
A fix would refuse a process that a later one has replaced, until it has repeated the recovery. It has not been tried, and the bug has no test yet.
