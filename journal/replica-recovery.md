# Recovering a replica whose disk may be old

**Problem.** Raft assumes that a replica remembers its votes and acknowledgments. An old disk forgets both and cannot
tell. In the source of etcd/raft 3.7.0, `commitTo` panics on a log that is too short, and nothing checks a log that is
long enough but different. So every restart asks the peers first (docs/replication.md).

## Decisions

These were reasoned, not measured.

- **Does an empty store's answer count?** If so, "replace a disk, then restart another store" needs no operator. But that
  state cannot be told from an empty disk, an old disk and a lagging third replica, where serving loses acknowledged
  writes (`TestEmptyStoreDoesNotVerifyOldDisk`). It does not count.
- **Does a damaged replica's answer count?** Yes, or one bit flip during a power loss would need an operator. Its term
  and commit index count. Its log end does not, because it cannot lead and would block every vote.
- **Answers that intersect every quorum are not enough with five replicas.** C acknowledges an entry to leader A, is
  rolled back, and hears B, D and E, none of which has it. B then receives it, A commits, and C, D and E elect a leader
  without it. Waiting for all four would remove the benefit of five replicas. Incarnation vectors on every message
  would burden the common path. Instead, a recovery without some voter first raises the others' terms, for one election.
- **Detecting a rollback.** Comparing with the leader's match index during recovery misses acknowledgments in flight.
  A Raft heartbeat carries the term of its commit index instead, and the follower checks it.
- **Creating a replica.** "The recipient is a learner in the snapshot" would let a wiped store create the same ID twice.
  A learner is bound to the session of the store process instead.
- **Deleting a replica.** A committed removal is not enough: the remaining voters can restart into the joint
  configuration and need the removed ones' votes. A quorum must have recorded the commitment.

## Bugs, all found by `TestRandomFaults`

| Seeds | Symptom | Cause and fix |
|---|---|---|
| 623, 3239, 3684 | Stale reads and a lost write | A disk was rolled back to just after a forced recovery, when its replica was the sole voter and so asked nobody. A sole voter now waits for its placement's stores |
| 768, 1108, 1373 | No leader | The only electable replica had a lower term. Its pre-votes were dropped as "already voted", so it never advanced. That limit now applies only to votes |
| 1641, 1861, 2145, 3656 | A wait with a misleading reason | The store that reported the best log was emptied afterwards. The wait is right, and its reason now names that store |
| 5404 | No leader | A learner answered for the lost voter on its store, and had the longest log. Its log no longer counts |
| 9924 | A needless wait | A removed learner deleted itself while it was the only trace of a lost voter |

**A wrong guess.** The first test assumed that an old disk always repairs itself, and avoided restarts beside an empty
one. Three of 300 seeds waited forever, with no data on one store: a disk that predates a replica is empty for that
shard. The test now allows restarts beside every disk fault. It forces a recovery only if a shard gives exactly that
reason, and checks that nothing is lost.

## Independent review

- **Five replicas lost acknowledged writes with two old disks and a partition.** The leader commits with C and D and is
  cut off. C and D restart on old disks, and each counts the other among the three answers that it needs. In
  `TestTwoOldDisksOfFiveDoNotVerifyEachOther` they elected a leader at index 4 after index 6 had been applied. The
  random test damages one disk at a time, so it could not find this. A report now says whether its sender is verified.
  Ignoring unverified senders always would block five replicas after one empty disk and a power loss, so they are
  ignored only while a store is silent. The cost: after a power loss on all five, the shard waits for all five.
- **Damaged replicas' answers** are safe with one faulty disk, by reasoning: the other member of each quorum reports its
  whole log. With an old disk as well, entries beyond the damaged replica's commit index can be lost.
- **Membership changes** are safe, by reasoning: the entry that leaves a joint configuration carries the commit index
  of the one that entered it to a quorum of the old voters. `TestOldDiskRecoversAgainstTheNewestConfiguration` was missing.
- **The random test's exception was too wide.** It forced a recovery on the strength of the product's own wait reason,
  so it would have accepted a needless wait, such as five replicas blocked by one empty disk. It now checks that the
  victim lacks the voter and that the remaining voters cannot intersect every quorum.

## Epochs that a forced recovery loses

A gateway refuses every owner below the highest epoch that it has seen. After a forced recovery had lost that epoch, each attach fenced the room and raised its epoch by one.
A lost restore leaves a gap of 1,000,000. With real processes, a join through that gateway then closed with `handoff timeout`. These options were reasoned, not measured.

| Option | Verdict |
|---|---|
| An acquisition carries a minimum epoch | Replicas of earlier releases would apply it differently, so it needs a new stored format, and would not work until that is raised |
| The recovery raises the epoch of every room in its shard | It rewrites all headers, and no increment is certain to suffice, because an import takes its epoch from a file. Yjs would take a large one for a restore. |
| The host submits a restore under its own name, and then acquires | A crash between the two leaves a room that no host can take |
| **The host submits a restore without an owner, and then acquires** | Chosen. Every release applies that command alike, and any host can acquire the result. |

The evidence is an acquisition whose epoch does not exceed one that an attach had named before its submission. The host then first revokes all stored streams, as a restore does, so their sockets close with 1013 and their close handlers run.
That includes streams that began after the recovery, because the header does not distinguish them.

Two more checks were needed:

- A stream that began in the lost history is not in the header, so it cannot be revoked. A viewer of such a stream would stay open and receive nothing. An attach that acknowledges output now closes its sockets if the header lacks its stream or that output.
- A gateway follows no redirect with a lower epoch than its own, so it found the owner only by trying each host. Such a redirect now has no epoch.

**Limits.** A host notices the loss only when it commits or acquires, so viewers of an idle room keep their lost state until then. If no epoch was lost, a listed stream that attaches only after new outputs have reused the lost numbers is not detected.
A gateway that has no stream to the room remembers no epoch, so a client that reconnects can see a lower one. Until the next acquisition, tools of earlier releases report the unowned room as being restored.
