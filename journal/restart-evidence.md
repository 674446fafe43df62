# Proving that a restarted disk is current

**Problem.** A restarted replica needed an answer from every other voter ([replica-recovery.md](replica-recovery.md)). So
"one store is lost and a second restarts" and "all processes are killed and one never returns" stopped every shard until
`force-recover --accept-data-loss`, although two intact disks had all the data.

[restart-model.md](restart-model.md) later deleted shutdown notices (rules 5 and 6) and rule 8, and added two conditions. It has the rules that hold today.

## Options

All were reasoned, not measured.

| Option | Verdict |
|---|---|
| A clean-shutdown flag or the boot ID on the disk | A snapshot restores it with the data |
| The end of the log in shared memory, alone | Copy the directory to another machine, run there, and start the copy that was left behind: its memory still matches |
| A counter of recoveries per shard, in the log | Two interrupted recoveries can choose the same number, and every answer would need a sync |
| The leader demotes a dead voter | Does nothing when all are killed at once. Two voters also stop at the next fault, although the third may be back |
| Witnesses without data | More processes to deploy, and one more round trip per commit to know the end of the log |
| **Shared memory, with a token from each peer** | Chosen for crashes |
| **A notice that a clean stop leaves with its peers** | Chosen for new pods, reboots and macOS |

## The mechanism

A **lineage** is a series of processes that use the same shared memory, each of which found all synced batches of the one
before. Its random ID is in the memory and in the log's startup records. Any other process draws a new one and starts with
empty evidence. A **promise** is a vote or an acknowledgment.

1. After each sync, before any promise that depends on it, the store writes the batch's number to the memory.
2. Store B issues a random token to store A, and replaces it, in its own shared memory, when a query or a heartbeat shows
   another lineage of A. It does so before it answers.
3. A records its peers' tokens per replica, and only while that replica's durable log is verified.
4. A restarted replica has **proof** if it and the intact voters whose tokens are unchanged form a quorum, both of the committed
   configuration on its disk and of the newest reported one, which must be at most one version later. A sole voter has none.
5. A store that stops cleanly closes its replicas, and sends its lineage, last batch, verified shards and the list of
   **holders** to those holders. It first discards the tokens of all other stores. A holder accepts the notice only if it has
   seen no other session of the store since the heartbeat that the notice cites, and repeats it to one later session.
6. A notice is proof if the disk reaches its batch, *all* holders that have a voter repeat it, and they form the quorums of 4.

## Safety argument

Assumed, as before: one replica of a shard at a time is old or unrepaired, and one process per node ID runs at a time.
New: memory can be lost, but is never rolled back, and every store lists all controllers. Claim: a process P with proof has every promise of its replica on disk.
It is then an ordinary Raft restart.

**Promises of P's own lineage.** By 1, the memory or the notice covers them, and P's log has that lineage, reaches that number
and has for each replica a record after the last gap, which by itself shows whether earlier ones are missing. Otherwise P begins a new lineage. Two copies can differ in a batch of the same number only if it was in flight at a crash. A process makes no
promise before a batch of its own is durable, so its promises have higher numbers than any such batch.

**Promises of earlier lineages** are in the log by 3: tokens and notices exist only for a replica that had caught up since.

**Promises of a later process Q that P's evidence did not record.** Take the first such Q. It ran only after a recovery, in
which a set F of other voters answered its queries.

- *Q had no proof.* F is all other voters, or intersects every quorum. So it includes a member of P's quorum other than P's
  store. That member has replaced its token, since Q's lineage is not P's, and has spent its notice on Q.
- *Q used a notice.* F includes all holders, and the memory that P may use has tokens only of holders.
- *Q used tokens.* Then Q used the same memory and is recorded there, so P can only be using a notice. Q's tokens were of
  holders, so one holder has spent the notice, and P needs all of them.

**Q's configuration shares a half with one of P's two.** Call the one on P's disk K, and the newest that P hears of N. The entry
of each configuration carries the commitment of its predecessor to a quorum. So Q, which started after K had committed, recovered
under K's predecessor or a later one. Had it been two or more after N, a member of P's quorum would report N's successor.
Consecutive configurations share a half.

**The peer does not forget.** A token returns to an earlier value only if B returns to an earlier memory whose log mark matches.
B answers no query before its own startup record is durable, so a disk that has answered elsewhere no longer matches. B's disk
is then itself an old copy. It has restarted, so by 8 below its tokens count only with those of all controllers,
one of which met Q. A delayed message of an earlier process can only replace a token or spend a notice.

**Failures of the memory.** It is used only if it is on a tmpfs, private and locked, and it is named by the boot, cluster and node IDs, so all copies of a directory on one machine share it. A torn
record fails its checksum. A failed write erases it. A process without memory, like one of an earlier release, is another lineage.

## Controllers as witnesses

The argument above allows one old copy and no forced recovery. Waiting for all voters had also been safe in two more cases, in which
stores B and C confirm each other while A is silent:

- **Two old copies.** Both have run on other machines, and return to their old boots. To them, that is a crash of all three.
- **Excluded stores.** The shard was forced onto A while C was stopped. To B and C, A is lost and C has restarted.

Both look like faults that must not need an operator, so only another process can tell, and only if it was told in time.

7. Each controller issues a token per store as in 2, in its own memory, and the store records it as in 3. A notice lists the
   controllers' sessions instead. A restarted controller has other tokens and another session, so it confirms nothing that predates it.
8. A replica with other voters makes no promise until **one** controller has answered its process.
   A proof that rests on a peer that has restarted since the evidence was recorded needs the tokens of **all** controllers.
9. A forced recovery waits until **all** controllers have recorded a higher **generation** of the shard.
   Every proof needs **one** controller that has run since the evidence was recorded, and no attested generation above the disk's.

In 8 and in 9, one and all intersect. The controller that met a later copy objects, is silent or has restarted, and each blocks the proof.
A controller that has run since C stopped was running at any later forced recovery, and so has recorded it. A stopped controller
need not, so the operator can exempt it by its address. A peer that has kept its process has had no copy, and so has missed no query.

A store also tells the controllers the sessions of its last 16 processes. One replaces its token if the last that it met is not among
them, as after the return of a virtual machine to a snapshot with memory.

Rules 8 and 9 mean nothing to a store that lists only some controllers. So it reports the length of its list, and each controller compares that with its own
list and the controllers that heartbeat. A store that is told of a longer one never has "all". Refusing to attest such a store was simpler, but a typing
error would then stop the cluster at its next power loss, although one witness suffices there.

### What cannot be had

**Restored memory that a controller cannot notice.** A process serves with one peer and one controller. The machine returns to a snapshot, and the
next process reaches the other peer and another controller, which never met the first. Each is a restart that must serve. So memory that is never rolled back remains an assumption.

**Copies that serve without a controller.** Let copies of B and C acknowledge a write with A and reach no controller. Then A is silent and the originals start.
No reachable process differs from a run in which all three merely crashed, where the originals must serve. So the copies must not acknowledge. A copy on
a new machine cannot be told from a reboot, so stores wait for one controller after a power loss too. Controllers have no disk and answer without shard 0.

**A forced recovery that only its own side knows of.** Cut A's machine, with its controller, from the others while C restarts. The larger side sees a lost machine,
and must serve. So the smaller side must not be forced, unless somebody knows that the other controllers do not run.

**Fencing two excluded stores that both run.** They need no message from outside to stay a quorum, as in 0.2.0. A process that had started before
the command counts as running.

These options were reasoned, not measured:

| Option | Verdict |
|---|---|
| The incarnations in the newest view | A view needs shard 0, so a store can serve other shards, or be forced, without one being committed |
| Only the second half of 8, and the ordering controller records a forced recovery | The first version. It kept stores independent of controllers, and lost writes in both cases above |
| All controllers for every proof, and one for a forced recovery | As safe, and simpler. But a lost machine usually takes a controller with its store, so the next restart would block |
| Majorities for both | A restart then tolerates one lost controller instead of two, and a forced recovery after the loss of two machines still lacks a majority |
| **8 and 9** | Chosen. The side that needs all controllers is the rarer one, and in 9 it has an operator |

With 8, the rule that a third voter's longer log voids a proof had nothing left to catch, and was deleted. Safety no longer depends on the 400 ms.
The same holds for the rule that a recovery without proof revoked the store's inherited tokens, and for the 400 ms that a replica then waited for witnesses,
so as not to cost other shards their evidence. Without both, 2,000 new seeds of each two-copies test and 600 of `TestRandomFaultsWithRestarts` passed.

Reviews found seven more faults:

| Fault | Fix |
|---|---|
| A replica that was being dropped or replaced reported itself as verified | Only a running one does |
| Two forced recoveries under one view, on different stores, chose the same generation and replica ID | The second exceeds the attested generation |
| An old disk of a sole voter was its own quorum, and kept that proof after one lagging store had reported three voters | A sole voter has no proof |
| Removing a controller from `--controllers` removed its objection | The evidence names the controllers too |
| A peer with proof needed only one controller to confirm another store. But its copy can have answered that store's copy without reaching a controller itself. `TestRandomFaultsWithPartlyConnectedCopies` failed in 21 of 600 seeds | The evidence has the peer's session, and any other needs all controllers |
| Stop a store, take a snapshot with memory, run it, and revert: the old disk had proof | The sessions of the last 16 processes |
| A forced recovery used the generation after the recorded one, which a second one then did not supersede | It uses the recorded one |

## Limits

- A store of 0.2.0 follows neither 8 nor 9. During an upgrade, force a shard onto an upgraded store, or keep the excluded ones stopped.
- Stores that restart together wait for the third if a controller was lost or restarted with them.
- A forced recovery that the store refuses still voids the shard's proofs, until one succeeds or that controller restarts.
- A store that loses power within 400 ms before a clean stop still counts as a holder. The same machine then has proof, and another does not.
- Stopping A, B and C in turn would leave B only C's token, and useless if C is the one that never returns. So stores that stopped cleanly
  in the last 9 s count as holders too. A notice from such a stop is of no use.

## Tests

`TestRandomFaultsWithRestarts` alternates rounds in which every shard must serve without one store, and rounds in which disks move
between machines that keep their memory while one store returns to earlier copies. The simulator has the faults `copied disk` and
`restarts beside a lost store`. `TestRandomFaultsWithTwoOldCopies` loses a write in 2 of 40 seeds without the first half of 8, and in none of 3,000 with it.
The first two lose a write when any of the safeguards `log-mark`, `lineage-token` and `notice-expiry` is removed.

The first version failed after every clean stop: discarding tokens shortened the record, and the checksum covered the old tail.
It also recorded tokens only once Raft ran, so a second stop within half a second of a restart from a notice had no evidence.
Any gap in the log first voided all evidence. One of about 370 simulator seeds with disk faults then waited needlessly, because a flipped bit stays in
its file for a while after the replicas have been repaired.

An independent review found four ways to elect a leader without acknowledged writes, each now a test:

| Case | Cause |
|---|---|
| Two stores run in other directories of their machines, and then return to the first ones | The memory was named by the directory's path |
| Two copies that were left behind hear the third store, and then lose it | Proof overrode its longer log after 400 ms |
| A gap, a start without peers, and another restart | A checkpoint wrote a record after the gap, and the notice was still unused |
| The first segments are lost | That leaves no gap, so a replica without any record had proof |

On five machines at 1,500 edits/s, unsynced writes and shared memory were dropped on one store, and then three times on all. Two of
the three then waited for the third, and `status` said why. With one store off for good, a second was stopped cleanly and lost its
memory, and later both were killed. Edits resumed each time, with no violation in 146,292 versions and snapshots. Those two restarts
took 2.3 and 1.4 s, so sockets closed. On one machine, with immediate restarts, the slowest edit took 0.92 s and none closed.

That test was repeated once with rules 8 and 9, and a controller on each store's machine (2 cores; 1,500 edits/s in 200 rooms).
No fault needed an operator, and there was no violation in 237,012 versions and snapshots.

| Fault | Result |
|---|---|
| Power loss on one store's machine | No close; the slowest edit took 0.43 s |
| Power loss on all three, three times, for 3 s or more | All sockets closed. Once, two stores waited 7 s for the third, and `status` said why |
| All store processes killed, and two restarted after 0.3 s | No close; 1.41 s |
| One machine lost with its controller. Then SIGTERM without shared memory, SIGTERM with it, and SIGKILL, each on one other store | No close; 0.81, 0.89 and 0.89 s |

A third run, after the fixes to the witnesses' rules, had the same outcome, and no violation in 212,642 versions and snapshots. The slowest edits took
0.46 s (one machine's power), 0.91 s (all processes killed), 1.13 s (SIGTERM without shared memory) and 0.85 s (SIGKILL).
