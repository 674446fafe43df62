# The controllers' durable record

**Problem.** Controllers had no disk, so a power loss erased every fact that was not on the stores' own disks. Four known bugs followed from that one choice, and each had a proof that no fix existed:

| Bug | How it showed |
|---|---|
| [A replaced cluster was adopted](bugs/restarted-controller-adopts-foreign-store.md) | Its stores started 2 s before the current ones. Clients read its data and got acknowledgments there, and `status` had no problem. Shown on real processes |
| [Two old disks lost writes](bugs/two-old-disks-lose-writes.md) | After reboots, the shard resumed without acknowledged writes |
| [An image of a former sole replica served](bugs/old-disk-of-grown-cluster-serves-alone.md) | The image included the store's growth record |
| [Restored memory passed as a proof](bugs/restored-memory-passes-old-disk.md) | The one controller that a proof needed had not met the store's later process |

The proofs were right about diskless controllers. We had treated that as a law, and it was a choice.

## Options

These were reasoned, not measured.

| Option | Verdict |
|---|---|
| A required `--cluster-id` | Fixes only the first bug, and every node's configuration would have to change after `init` |
| Controllers sync each commit before its acknowledgment | Closes the record's lag, but adds a second quorum to every edit, and edits would stop without controllers |
| A consensus group among the controllers | Not needed. Every field only rises, so a reader can take the maximum of a majority |
| An operator confirms every cold start | The only complete rule; see [the limit](#what-cannot-be-had). A power loss at night would then last until someone wakes |
| **An asynchronous record, and an operator only where the record cannot decide** | Chosen |

## The rules

A **cold start** is a recovery in which some quorum has no verified voter. `internal/store/replication/coldstart.go` has rules 2 to 4.

1. Each controller syncs its cluster, the forced recoveries, and each shard's voters and highest commit. Commits are synced once a second, and everything else in the next 50 ms tick.
2. A cold start waits for answers from a majority of the controllers, and 400 ms for the others. It never completes below a commit that they state.
3. It needs a record of the shard from a majority, or from one controller if all have answered. Otherwise it needs an operator.
4. It also needs an operator if the latest record has a voter that was missing for a second, and none of the other voters is verified or continues its log on the same boot.
5. A sole voter promotes no learner until every majority includes a controller that has synced the learner's addition. This replaces the growth record.
6. A proof needs the tokens of a majority of the controllers, instead of one.
7. A controller leaves its cluster only if `init` has replaced that, or a majority of the controllers has another.

**Why rule 4.** In the documented deployment, a machine image has a store and a controller. Two images therefore roll back a majority of the records too. The third store exposes that
unless it was down, and if it was down when the images were taken, the restored records say so.

**Why a second in rule 4.** Machines do not lose power at the same instant. Without the delay, the last reports of an ordinary power loss would name a missing voter.

**Why the exception in rule 4.** The first design had none. Two store processes that crash during an outage, or a script that stops the stores in turn, would then need an operator, although shared memory
shows that their logs are complete.

**An empty controller copies nothing.** The plan was that it counts only after it has copied a majority's records. But a leader's next report is fresher than any copy. So "has a record of this shard" is
the whole state, controllers exchange only their cluster's ID, and a corrupt file is simply an empty one.

**`init` needs no new flag.** It already required that no connected node belongs to a cluster. It now also needs a majority of the controllers if they have a record. They list the old cluster as replaced, so that two
old controller disks cannot outvote a current one. Making view 1 the signal was rejected: the stores of an abandoned `init` would then replace a working cluster after a power loss.

**The default directory** depends on the controller's ID, its address and the working directory. The address alone would confuse two projects that take turns on the default ports. A directory inside the
working directory would fail under the systemd unit of 0.5.0, whose working directory is read-only.

## What the search found

The [restart model](restart-model.md) now has the records and the operator. With two restarts:

| Assumption or change | States | Result |
|---|---|---|
| The records have only the commit of rule 5 | 374,667 in four histories | No violation beyond the limit below |
| The records have every commit, and no loss is excused | 374,209 | No violation, with any number of old disks |
| The same, but a cold start need not ask | 4,472 | A forgotten acknowledgment |
| Without rule 5 | 1,117 and 237 | The same |
| A confirmation replaces the controllers' answers | 47,362 | The same |

**A truthful confirmation is unsafe without the controllers.** Store A moves to another machine, is confirmed, and serves with B while C is cut off. Its old disk then returns on the first machine, whose memory still has C's token.
No peer that it reaches has met the later process. Only rules 2 and 6 stop it, because their majorities intersect. So `confirm-disks` cannot stand in for a majority of the controllers.

**A confirmation was first a proof**, which lets a replica vote by Raft's own rule. Reading showed that a replica which knows of its own lost entries would then vote without them.
It now only lowers the number of answers to a quorum, and those answers still limit its votes.

**Random seeds found a deadlock.** If the operator confirmed only A, and B had the longer log, A waited for B's entries, and B for A to become verified. The 40 default seeds missed that, and 500 more showed it.
A replica's report now says that its disk is confirmed.

## What cannot be had

**An acknowledged write is lost if every replica that stored it returns to an earlier state, and no record or running host that is reached retains it.** Compare two runs:

1. All machines lose power at time t.
2. The third replica stops at t. The other two acknowledge a write. Then they, and every record of that write, return to their state at t.

Afterwards every disk and memory has the same content in both runs, so no algorithm can act differently. The first run must resume unattended, so the second resumes too. Only an operator's confirmation of every
cold start avoids that. The record's lag gives the second run a variant that needs no old controller disk: the power fails within about a second of t, before any controller has synced the write or the missing voter.
That variant needs disks that [lack only that second's writes](bugs/two-old-disks-pass-within-the-records-lag.md).

The same argument covers a store whose memory returns to a snapshot, if its later process and that process's writes reached none of the nodes that the snapshot then reaches. It equals a crash beside a lost store, which must resume.

**A replaced cluster serves if most controllers return to disks from before `init`, and no other controller is reached.** Their disks and its stores are then the same as if `init` had never run, and the cluster must resume in that run.
The new cluster's nodes could carry the list of replaced clusters in their view. But an operator may return to the replaced cluster on purpose, with emptied controllers, which then have the same record as the old disks.
One forgotten gateway of the other cluster would stop every store of the chosen one. So only controllers count, and `status` lists such nodes as foreign.

## Cost

- Each controller needs a volume, and syncs one file about once a second while rooms change. No edit waits for it.
- Stores need a majority of the controllers after a power loss, where they needed none. With two controllers that is both, and so is a proof.
- A power loss during an outage needs an operator. So does a reboot of the whole cluster in which one store stopped over a second before the others.
- A shard stays at one voter while a majority of the controllers is down.
- Each reply of a store has three more integers, for the [late host's commit](bugs/two-old-disks-lose-writes.md).

## Tests

`coldstart_test.go` exists in `internal/store/replication`, `internal/lab/sim` and `internal/lab/e2e`. The simulator's has all 20 combinations of intact, empty, corrupt and old disks of three controllers.
`replacedcluster_test.go` in `internal/controller` has rule 7. The random faults have an operator, who confirms only disks that are current. Each run ends with a check that the records need no operator, because that operator would hide a missing voter that is never withdrawn.
Further random runs have format 5, and restarted, old, empty, corrupt, slow and full disks of controllers.

## What tests on real processes then found

| Bug | Wrong guess | Fix |
|---|---|---|
| A truthful `confirm-disks` restarted two replicas that a forced recovery had excluded. Their writes were deleted when its source returned (3 of 3 runs) | That a majority of the controllers intersects everything that they record. With `--stopped-controllers`, one controller records a recovery. The answer of the third store had covered that, and a confirmation replaces it | A confirmation that replaces a store's answer needs every controller's record, or `--no-forced-recovery` |
| A replaced cluster served beside a controller that listed it as replaced (5 of 5) | That a choice could be final, and that all controllers start together, as in the test | A controller leaves a confirmed cluster that any other lists as replaced, and orders its stores to stop. Leaving alone would not suffice, because edits need no controller |
| The same with only one bad disk: a controller that had missed `init`, an empty one, and stores that had not rebooted | That continuous logs make the records unnecessary. They show that the disks are current, not that the cluster is | Continuous logs replace the records only once every controller has answered |
| A controller that had missed `init` gave the replaced cluster's ID to hosts and gateways (3 of 3) | That one record confirms a cluster | It takes a leader of the system shard, the records of a majority, or the answers of all |
| After a return to 0.5.0 from disk snapshots, the next upgrade of a controller stopped the shards (2 of 2) | That a record which never leads cannot be wrong. 0.5.0 resumes from old disks without reading it | A controller discards its stored commits if stores of 0.5.0 already serve. If those wait instead, they may be old images, and it keeps the commits |
| `dev` hung on a copy whose controllers were newer than its stores, or on another cluster's stores | That all disks in one directory are equally old | `dev` restarts once without the records. Discarding them at every start would add the 2 s before a confirmation to each |
| The `args` of `dev`'s controllers lacked their directory | That the variable sufficed. It is not in the manifest | `dev` passes the flag |
| A shard stayed at one voter without a reason | That the silent controllers in `status` explain it | `status` names the cause. The controller computes it, because a leader's wait reason would make its store unready in every growth |

Two reports led only to messages and documents. Clusters that take turns with one default directory look exactly like a replaced cluster and its successor, so the first is refused; `init` now names it, and `status` the directory.
A stop of the cluster machine by machine leaves the same records as an outage before a power loss. A mark of the clean stop would not help, because an image of the stopped machine has it too.

The first fix of the second bug started a new agent, which registered its metrics twice and panicked. The unit tests have no registry, and the script only checked that the cluster had stopped serving.

Requiring a majority for `force-recover` would also fix the first bug, but the command exists for the loss of two of three machines. Keeping the data of a replica that served after a false `--no-forced-recovery`
needs a durable mark of the confirmation in its log, which [came later](bugs/false-no-forced-recovery-deletes-later-writes.md).
