# Epochs and task IDs that exceed a lost history

## The problem

Applications pass epochs to other systems as fencing tokens, and task IDs as idempotency keys. In 0.5.0, a restore added 1,000,000 to the saved epoch, and a forced recovery raised a prefix.
Task IDs were the epoch times 2^28. That failed in four ways:

- A room was rolled back to a backup, and that backup was later restored into a new cluster. Two different tasks got one ID, on real processes.
- A room that the backup lacked began again at epoch 1.
- A recovery repeated the epochs of one that no process remembered, or stayed below those of a lost restore from another cluster.
- A room could be restored 4,000 times, and its task IDs passed 2^53 after 33.

The bug reports had rejected a clock, because 53 bits seemed too few. That was true only while Yjs recognized a restore by the gap, and while each epoch had 2^28 task IDs.
Restores have had a record since 0.5.0, so neither is needed.

## What no design can do

Take two runs. In the first, a cluster is lost and has never restored the file F. In the second, it has restored F with a clock that was ahead by any amount, and its clients have seen the resulting epochs.
In both, a new cluster then restores F at the same time by its own clock. Its inputs are equal: the file, empty stores and that time. So it chooses the same epoch E in both.
If restores ignore the clock, the lost cluster chose E too, and then passed it with its first move. If they use the clock, a clock that was ahead chose at least as much as the new one does later.
Either way, some client of the second run has seen an epoch of at least E. The same holds for a forced recovery from a replica that lacks a restore or an earlier recovery, and for task IDs.

So something outside the cluster must order the two: an operator who chooses a number, or clocks that differ by less than the time between them. We chose clocks, which need no step in a runbook.

## The design

A restore or a recovery sets the epoch to 3 × 2^51 plus the microseconds since 2020. A move adds 1, and task IDs count on from the epoch in their own key.
A room uses less than one of each per microsecond, so neither passes the clock. These options were reasoned, and only the last of each row was built.

| Question | Options |
|---|---|
| Unit | Seconds shifted by 22 bits make each command wait for the next second. **Microseconds** need no wait. |
| Origin | Unix microseconds are readable, but 1.8 × 10^15 is below the task IDs of a room with 7 earlier restores. **3 × 2^51** passes 25, and lasts until 2089. |
| New clusters | A clock epoch at `init` makes every epoch 16 digits long. **`restore` raises each shard's tombstone**, which also covers the rooms that the file lacks. |
| Whose clock | The command may run on a laptop. **A controller's**, continued by the command's monotonic clock. |
| Task IDs | The host's clock would make pruning depend on clocks. A counter in the header and the tombstone needs the host to commit it. **One number line**: pruning raises the tombstone to the last ID, and `delete` takes a clock epoch. |
| A clock that is behind the stored epoch | Adding 1 repeats task IDs. **Adding 2^28** passes as many tasks as one epoch had before. A recovery multiplies that by its number, and starts after the generation of a known recovery that its replica lacks. |

The system room keeps its prefix, which view versions share. Below stored format 6, the old rules remain, because a host of 0.5.0 would take a clock epoch for a restore.
There the gap is added only to the saved epoch, so repeated attempts no longer add up. That removed the gap count in a restore's owner ID, and the limit of 4,000.

## What it costs

- Epochs have 16 digits after a restore, and take 8 bytes in each message instead of 3. That applies to every new room of a restored cluster.
- A room of a restored or recovered shard has up to about 40 more bytes in its header.
- The task IDs of a room with over 25 restores by earlier releases fall once. From 34 restores on, they had been above 2^53.
- A lost recovery was passed without a clock in 0.5.0 only if a process remembered it, and that still holds. A lost restore was passed without one, and now needs the assumption.

## A wrong guess

I expected the record of a restore to replace the gap entirely. But 0.4.0 recorded none, and a document may not have been loaded since. Its first clock epoch would erase the only trace.
The store therefore keeps the last counted epoch in the header, if its counter can include a restore.

I also expected the tombstones to cover every room that a backup lacks. They cover only those that do not exist, and a client can [open one before the restore](bugs/room-opened-before-a-restore-repeats-task-ids.md).
And I removed the limit on the counter at every format, although [format 5 still needs it](bugs/restores-overflow-the-epoch-counter.md).

The test of a replica without state passed only because the clock had advanced. With the store's clock an hour behind, the epoch fell: such a replica still knows its last recovery from its ID,
so it seemed to have that recovery's epochs. Only the history in its stored position counts now. See `TestRecoveryOfAReplicaWithoutStateExceedsTheNumberThatOnlyHostsKnow`.

## The first epoch of a cluster

Raising the tombstones at `restore` left the time between `init` and that command, in which a room repeated the lost cluster's numbers. Short epochs were not worth that, so from format 7 on every new cluster starts at a clock epoch.

| Option, all reasoned | Verdict |
|---|---|
| `init` raises the tombstones | A gateway that already runs can create a room first. Each room would also carry a provenance. |
| Each host reads its clock for a new room | One host whose clock is ahead would break the assumption, and there are hundreds. |
| **The second view has the epoch, and each acquisition names it as a minimum** | No host is a member before that view. It costs 8 bytes per acquisition. |

Upgraded clusters keep their counted epochs, so half of the simulator's seeds have each kind. What remains is the proof above, and the time below format 6, in which a host of 0.5.0 must be able to take over.

## Recording a rewind

A message that is pending in a rewound state may have been delivered by the lost history. Release 0.6.0 recognized that by a step of over 65,536 epochs, but raising a room that a backup lacks takes the same step, and so does an aborted restore.

Recording those two exceptions would have kept the inference, and the next such operation would have repeated the bug. So the three things that rewind a room record it instead:
a restore in `LastRestore`, and a forced recovery and a host that skips a lost epoch in `Provenance.RewindEpoch`.

That field needs no new format. Release 0.6.0 ignores it, and drops it whenever it edits the record, so a recovery by that release cannot leave a stale value.
Such a recovery recorded only that the shard has had one. For the rooms that it fenced, the size of the step therefore still decides, until their next recovery.
