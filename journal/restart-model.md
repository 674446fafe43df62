# One proof that a disk is current, and a search over its model

**Problem.** A peer's unused shutdown notice vouched for any later copy of the disk. Store A stops cleanly and leaves notices with B and C. It restarts with C's
token while B is cut off, and C is replaced by D. A copy of A's disk from after that change then needs only B's notice, although A has acknowledged
more since. The simulator lost an acknowledged edit. Reasoning and thousands of random seeds had missed it ([restart-evidence.md](restart-evidence.md)).

## Options

These were reasoned, not measured.

| Option | Verdict |
|---|---|
| Accept a notice only for exactly its batch | Repairs this case, and keeps three proofs whose combinations caused the faults |
| Delete notices, and keep the proof from restarted peers with all controllers | Keeps issued tokens in shared memory, and every store's wait for a controller |
| **One proof: the mark in shared memory, a running peer's token and one controller's** | Chosen |
| No proof | One crash beside a lost store would stop its shards |

The price: while a store is down, a shard waits for it if a second store reboots or gets a new pod, or if both others restart at once.
In return, stores need no controller after a power loss.

## The rules

1. At its start and after each sync, a store writes the end of its log to shared memory. A process whose disk does not continue that log begins a new lineage, without evidence.
2. Each peer's process issues a token, and replaces it before it answers another lineage. A replica records tokens only while it has all that it ever acknowledged.
3. A replica has proof if it and the **verified** voters whose tokens it holds form a quorum of the configuration on its disk and of the newest reported one, which is at most one version later.
4. One controller must have run since the tokens were recorded, and know of no later forced recovery.
5. A replica that starts without proof **discards its tokens**.

Another copy of the disk can have acknowledged something only after a recovery, whose answers came from voters that intersect every quorum. One of those in 3 has therefore replaced its token.

[The controllers' record](controller-record.md) later raised rule 4 to a majority, made stores wait for one after a power loss, and extended the search.

## The search

`restartmodel_test.go` has four stores and the history that replaces one voter. Any subset of the stores takes part in each step, and a store restarts on
either of two machines with its disk from any earlier time. Production code decides each recovery. The invariants are that a running replica never votes for
a log without an entry that it acknowledged, and that no replica can be elected without a committed entry.

| Rules | Restarts | States | Result |
|---|---|---|---|
| As above | 3 (2 by default) | 4,234,720 | No violation |
| With shutdown notices | 2 | 272,504 | The fault above, in 8 steps |
| Without the mark of 1 | 1 | 429 | A forgotten acknowledgment |
| Without the replacement of 2 | 2 | 34,338 | The same |
| Every peer reports itself as verified, also in a recovery without proof | 3 | 3,825,254 | The same |
| Without 5 | 3 | 4,338,619 | The same |

**The search found the need for rule 5.** A holds the token of the learner D. Its copy recovers with B and C, which is all that it needs, and acknowledges a write.
The original returns, recovers without proof, and catches up only as far as the configuration of A, B and D. After one more restart, D's token is a quorum.
A similar rule had been deleted earlier, because 4,600 random seeds passed without it.

**Writing the model found the word "verified" in rule 3.** A removed replica returns on an old disk and issues a token. It has forgotten the configurations
under which a copy of A then runs, and confirms the original. `TestUnverifiedPeerConfirmsNoDisk` shows that on the production nodes.

**Reading found "at its start" in rule 1.** The model writes a batch and its mark in one step. A process that is killed between them leaves a disk one batch
ahead of its mark, and a crash loop added one per start. That disk then passed for an earlier copy which had since acknowledged other batches with the same numbers.
Now a disk is at most one batch ahead, and a process starts Raft only after it has marked its second.

**Other changes of membership.** The model also has a sole voter that gains two voters at once, one that gains them in turn, and the removal of a fourth voter.
None has a violation with two restarts. Without the [growth record](bugs/old-disk-of-grown-cluster-serves-alone.md), the first two lose an entry after one restart, in 1,120 and 239 states.

The search excuses an old disk of the only voter that has ever committed. That excuse was first wider than the open case: it also applied if a learner that answered, or the growth record,
knew of a later commit. A build that ignored its learners' commits passed the search. The excuse now requires that neither knows one; that build fails, and the production rules pass.

**What failed.** The first model let the write take any position in the history and kept tokens that no process would read. It needed 15.5 million states to reach the fault
of the notices. It also reported a false fault, because it let a longer log of another lineage match a memory.

**What it does not cover.** The model has no terms, uncommitted entries, damaged or empty disks, or five voters, and the answers to one round of queries arrive together.
Random seeds cover those. Two stores that both move and return need four restarts; rule 2 excludes that case, since neither has kept running. Tokens are reduced to a bit.
`evidence_test.go` checks that reduction and rule 4 on the production tracker and witness, for all 32,768 sequences of three restarts.

**A first store that leaves.** Stores that share no shard are [no longer linked](cheaper-commits.md#links). The model therefore has a history in which the sole voter grows to three and is then replaced,
and any subset of the links may be missing. It has no violation with two restarts (1.3 million states, and 1.9 million at format 5). That takes minutes, so by default it is searched with one restart.
