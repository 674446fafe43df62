# Ordering Yjs markers without clocks

## The problem

A client can show a marker that its document lacks. If a deletion or a restore ended that lifetime, the copy must be refused. If a forced recovery lost it, the copy is the only one.
0.5.0 decided by the marker's creation time. That needed clocks within 1 s, misjudged the first 2 s of a lost period, and answered every doubt with 4410, which tells the client to discard its copy.
It also stopped pruning deleted rooms in a recovered shard, because a room without its record looked lost.

## The design

A marker and each deletion have a **position**: the room's epoch, and the number of deletions under that epoch. Whatever follows a restore or a recovery has a higher epoch.
A lost marker is therefore after every stored deletion from before the recovery, and before every later one. The rule is in `yjs/ordering.go`:

1. A recorded deletion or restore follows the marker: 4410.
2. The marker is from another cluster, or precedes a restore of the whole cluster, whose backup may have lacked it: 4409.
3. A recovery can have lost the marker, and any deletion since would have a record with its path: it is accepted.
4. No recovery can have lost the marker, so it was deleted and pruned: 4410.
5. Otherwise: 4409.

My first version had one bound per shard for step 2, the tombstone's epoch before the recovery. That is wrong for an old room with a low epoch, whose lost children lie below the tombstone.
The fence therefore writes each room's own epoch into its header, and new rooms inherit the shard's bound there. Hosts need no state per shard, and no message changed.

The position takes three ranges of collected operations, because a length has 27 free bits. Two would leave 1 bit for the count. A copy grows by about 50 bytes over the timestamp.
A fourth range has a [tag of the cluster](#one-rule-and-a-model).
Log entries lose their time mark of about 15 bytes.

## Pruning after a recovery

| Option | Verdict |
|---|---|
| Prune, and answer 4409 once any deleted room was pruned | Lost documents would stop returning by themselves 10 minutes after the first deletion |
| A Bloom filter in the tombstone | Bounded, but it turns each 4410 into 4409, and hosts get the tombstone with every room |
| **A remnant under a hash of the ID** | Exact, and read only when a room is created in a shard that has remnants. It grows by under 100 bytes per deleted room. |

The hash has no key, because a key would be on the same disk. A remnant does not keep the paths of deleted children, so their order is unknown afterwards.

## Documents that were only opened

An editor needs the marker before its first edit, or a [lost reply could undo a deletion](bugs/yjs-copy-without-marker-undoes-deletion.md). Storing it kept the room from being pruned.
After pruning, two clients look the same: one that typed offline into the empty document, and one whose edit was stored, unanswered and then deleted.

| Option | Verdict |
|---|---|
| Accept a marker that never had content | Undoes the second client's deletion |
| Answer 4409 | The first client, which is ordinary use, needs a decision |
| **Keep the marker in a remnant** | Both are right. It costs a remnant per opened ID, instead of a header and three keys. |

## Older markers

Offline copies outlive every migration. A marker of format 5 is still accepted if its time lies within a lost period of that format. Time no longer shows that a copy is stale:
in a recovered shard, only a deletion or a restore at format 6 does, because it follows every older marker. The rest gets 4409.
That removed the extended timestamps, and the reconstruction of epoch prefixes that placed `roomd delete` among recoveries.

## One rule, and a model

An independent tester, a model, found three wrong verdicts on real processes. Each came from a wrong guess of mine:

| Guess | What happened |
|---|---|
| Older markers can have a rule of their own | It missed the case of a pruned child, so [a copy undid a deletion](bugs/yjs-older-copy-undoes-a-pruned-deletion.md) |
| "Lost" is more specific than "before a restore", so it comes first | A recovery before the restore made [every marker look lost](bugs/yjs-copy-is-accepted-after-a-recovery-and-a-restore.md) |
| A marker below the room's first epoch proves a pruned deletion | Any pruning raises that epoch, so [a copy of another cluster got 4410](bugs/yjs-copy-of-another-cluster-gets-4410.md). My test passed because both epochs were 1. |

Each kind of marker now only fills in five facts, and one function decides. To tell clusters apart, these options were reasoned, and the bold ones built:

| Option | Verdict |
|---|---|
| A remnant for every deleted room | Needs no tag, but storage then grows with each deletion in every cluster |
| The tag in the marker's client ID, or in the bits of the deletion count | Two lifetimes collide more often, or a saturated count makes a lost marker look stale |
| **A fourth range, with 27 bits of the cluster's ID** | Two clusters collide once in 134 million. A copy of all data directories keeps the ID. |
| 4409 for each older marker without a record | Never wrong, but a document keeps its marker, so the ordinary deletion of any document from 0.5.0 would need a user's decision. It was [built later](bugs/yjs-copy-of-another-cluster-gets-4410.md), with a remnant for those deletions. |
| A field of the view that says whether the cluster began with format 6 | Needs an encoding in views, deltas and the system room |
| **The lowest bit of the cluster's ID says so** | Every release has set that bit, and hosts already know the ID |

`TestCopiesAreOrderedInRandomHistories` runs the real document, with the stores' own functions for fences, tombstones and remnants. It takes 2,000 histories of 12 actions: edits, deletions, pruning,
recoveries, backups, restores, the upgrade and the loss of the cluster. After each action it connects with every copy. A current copy must be accepted, an ended one never, and only an ended one may get 4410.
It also requires the exact verdict where no action has removed evidence. 12,000 histories of 16 actions passed too.
With each fix reverted, it finds the second and third bug. The first needs six particular actions, so its history is recorded.

Moving the older tests to format 6 had left the timestamps almost untested: three mutations of their code passed. Those tests now run at both formats, and the mutations fail.
