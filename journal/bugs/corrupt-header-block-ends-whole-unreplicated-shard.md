# One corrupt header ended a shard with one replica

**Found by** an independent tester, a model, in the area of storage.

## How it showed

A bit flipped in a block of room headers on the only store. After one join of such a room, all 600 rooms of the shard were unavailable, also after a
restart and `force-recover`.

## Cause

The leader logged the acquisition although it could not read the header. Applying the entry then damaged the replica, and so did every replay. A
leader must not log a command that it cannot apply.

## Fix

`leader.enqueueRequest` reads the header before it queues any command, and answers `Busy` if that fails.

The test of that fix took 219 s. At each checksum mismatch, Pebble searches the block for a flipped bit, on the store's loop, so retries starved the
intact rooms. The store now [verifies blocks itself](corrupt-large-value-stalls-all-loads.md).

## Commands that are already logged

A header can become unreadable after a command of its room was logged, and a follower gets commands whose header only the leader has read. Applying them ended the replica, and with one or two voters the shard.

| Option | Verdict |
|---|---|
| Skip the command | Loses a confirmed write if the block becomes readable again |
| Overwrite the header with a value that no build decodes | A read error that ends would destroy the room |
| Log the header with a room's first command after a checkpoint | A checkpoint can fall between any two commands, and differs between replicas |
| Store every header twice | Doubles most of each checkpoint, for every cluster |
| **Store the room's commands in the shard's state, and apply them once the header is readable** | Chosen, from format 7 on |

The room fails on that replica meanwhile, and exports that include it fail instead of returning stale values. This also ends a durable verdict without proof: an error such as `EMFILE` had marked the replica as damaged.

**Still open.** A pruning changes the tombstone by the room's header, and other rooms' epochs depend on that, so it cannot wait. Neither can more than 16 MiB of commands, which every checkpoint rewrites.
In those cases, and below format 7, the replica still stops.

That shard keeps its database and serves no empty room, but `force-recover` failed at the same entry, so nothing restarted it. The forced recovery of a replica that is already
damaged now skips the commands of rooms whose headers are corrupt, and logs each room. The operator has accepted a loss, and the rooms are
[fenced](force-recover-discards-last-replica-for-one-corrupt-block.md) if they become readable. An intact replica still fails the command, so the read must fail in two processes before anything is skipped.
A forced recovery tries the postponed commands once more, and drops those whose header is still corrupt, because they would otherwise follow the fence.

## Cost

One more lookup in memory per command of a room that has no other in progress.

## Test

`TestCorruptHeaderOfASoleVoterFailsOnlyItsRooms`, `TestSoleVoterReplaysACommitOfARoomWithACorruptHeader` and `postponed_test.go`.
`TestPruningOfAnUnreadableRoomKeepsTheReplica` shows the open case, as an expected failure, and `TestForcedRecoveryRestartsAShardWhoseLogHasACommitOfARoomWithACorruptHeader` its remedy.
