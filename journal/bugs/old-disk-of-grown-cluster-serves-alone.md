# A disk image from before a cluster grew served alone

**Found by** an independent tester, a model, in the area of storage.

**How it showed.** A cluster began with one store, whose disk was imaged, and then grew to three. After a power loss, that store started first, from the image.
It served the old state. When the others returned, a write that all three had acknowledged was gone, or the shard stayed unavailable.

**Cause.** A sole voter asked only the stores in the placement on its own disk, and nothing once it led. Its log then had other entries under the terms,
indexes and replica ID of the real group. The rule is that nothing on a disk may decide that this disk is current.

## Fix

A sole voter now uses every source that is not on its disk:

| Source | Rule |
|---|---|
| Its machine | When a shard grows from one voter, the store writes a commit index to a **growth record** under `$XDG_STATE_HOME`. No recovery completes below that index |
| The controllers | It waits for one, which states the highest commit that any store has reported ([two-old-disks-lose-writes.md](two-old-disks-lose-writes.md)) |
| Other stores | It gives them 400 ms to connect, and needs an answer from each that does, and from every store of its view. Its learners' commits count |

The last rule also closes a second case, found by reading. After a forced recovery, the shard grows and then moves. The stores of the image's placement
have dropped their replicas, and their empty answers used to release the sole voter.

If the image serves nevertheless, **both histories stop when they meet**. A restarted sole voter takes its term from the wall clock in milliseconds, so its entries have
a higher term and a lower configuration than the real group's. No single log has that. While that process runs, any later configuration shows the conflict without the clock.
A sole voter keeps querying all stores, ignores Raft messages from replicas that it has not added, and adds no learner before that store has answered.
A replica that learns of the conflict logs it and tells every store. It refuses snapshots and removal until a forced recovery has chosen a history.

These options were reasoned, not measured:

| Option | Verdict |
|---|---|
| An operator confirms each reboot of a one-store cluster | Complete, but such clusters must restart unattended |
| The inode numbers of the data directory | An image of a block device keeps them, and moving a current directory changes them |
| A longer delay | It only changes which order of starts loses |
| The grown history always wins | It deletes writes that the image has acknowledged |
| A chain of restart IDs in the configuration, instead of the clock | It grows without bound and needs a new stored format |

The systemd unit and the Kubernetes manifests first left the store no writable state directory, so they had no growth record. The unit now has `/var/lib/roomd-state`, and each pod a second volume.
An `emptyDir` would be lost with the pod, which restoring the data volume requires, and the `restricted` policy forbids a `hostPath`.

## Images of whole machines

An image that covered the whole machine had an old growth record too, and served if every process that knew of the growth had stopped. From format 6 on, a shard grows only once
[the controllers have synced that](../controller-record.md), and a sole voter waits for a majority of them. Stores delete their growth records once the controllers have those commits, and the Kubernetes volume is gone.
The image still serves if it includes the only controller, which is the limit on that page.

## Cost

A sole voter resumes 400 ms later, and only with a majority of the controllers and all stores of its view. Its terms take six bytes instead of one in each entry and message.
Two histories need an operator even if the image acknowledged nothing. The new fields of messages and log records are trailing, and earlier releases ignore them.

## Tests

`solevoter_test.go` in `internal/store/replication` has each source alone, the two histories, and the image of a whole machine.
`TestImageFromBeforeTheGrowthWaitsAfterAPowerLoss` uses real processes, and `testGrowthRecord` the Kubernetes manifests. The [restart model](../restart-model.md) finds the loss when the wait for the controllers' sync is removed.
