# A copy of a running store made the original unready

**Found by.** A model that tried situations from other projects' bug reports on 5ba02f37, on real processes.

**Symptom.** A copy of a store's directory was started with the same ID on another port. The original failed 60% of its readiness
probes, and `check-stop` of another store failed.

**Cause.** The controllers refused the copy, but the stores know their peers by ID. Each heartbeat of either process replaced the peer's address, which closed the links to the other.

**Fix.** While the process that the view lists sends heartbeats, a store refuses every other process with that ID. To Raft that is a partition,
so no safety argument changes. The first process to connect could not have that priority: after one pause of the original, the stores would keep the copy while the controllers keep the original.

**Limit.** The controllers still read the copy's disk history, which can invalidate the original's lineage token. By the code, that can only make a later restart wait for more evidence. It was not tested.

**Test.** `TestCloneOfARunningStoreDoesNotAffectTheOriginal`. Without the fix, the original failed 38 and 23 probes within 2 s in two runs.

## A replaced original that resumes

Start a copy of store 0, and pause the original for 7 s, so that the copy takes its place. Cut off store 2, and write through the copy and store 1.
Then cut off those two instead, and resume the original. It elects a leader with store 2, without the acknowledged write, and the shard stops with `two histories`.
That happened in 4 of 4 runs on real processes, and in 1 of 1 with 0.5.0. No client got a wrong answer. If the original is restarted instead, the shard resumes with every write.

**Cause.** `isFromDuplicate` refuses an unlisted process only while the listed one sends heartbeats, and a process that never restarted voted without a recovery.
The recovery assumed that the earlier process had ended.

**Fix.** Ranks order the processes of one ID, and a peer ignores all below the highest. An outranked process repeats its recovery (`internal/store/replication/processrank.go`).

| Rejected (reasoned, not built) | Why |
|---|---|
| A peer refuses each session that it has seen replaced | A peer that restarts has seen only the copy, and takes the original for a new process. |
| A peer demands a recovery from each running process that it has not met | A store that restarted with proof, or among five, rightly recovered without that peer. |
| The view decides | A copy recovers and commits without a controller. |
| The replaced process exits | One pause of 400 ms would end the original beside a forgotten copy. A restart after a backward clock step needs the higher rank anyway. |

**Ranks on disk.** At first they were only in memory, to avoid a stored format. If all other voters restarted together, they could answer each other, and then one could recover with the original and
another with the copy. A partition at that moment forked the shard. `TestPeersThatRestartTogetherRememberAReplacement` reproduces that.

A store now logs each rank that it learns, in a trailing field that 0.6.0 ignores. The first plan delayed its answers until that sync, so a peer with a full disk would have blocked every restart.
No answer needs to wait: whatever the new process commits has a later sync on another voter, and a restarted peer learns the rank from that voter. The cost is one small record on each peer of a store that starts.

**Tests.** `TestReplacedProcessRepeatsItsRecovery` and `TestRestartedPeerLearnsOfAReplacementFromAnotherPeer`. Without the fix, the original's side elects a leader in each case.
