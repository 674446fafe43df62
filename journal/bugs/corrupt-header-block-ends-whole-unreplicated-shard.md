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
intact rooms. Remembering the failed rooms was not enough, because the activator reads every room of the block. `CorruptBlockFS` remembers the block
and its checksums instead, and fails later reads of the same content at once. The test now takes 2 s.

**Still open:** if the header becomes unreadable after a command of its room was logged, and the store restarts before its next checkpoint, the replay
ends the shard. Skipping the command would lose a confirmed write if the block became readable again, unless the stored format recorded that the room
is lost. Overwriting the header with a value that no build decodes would record that. It was rejected, because a read error that later ends would then destroy the room,
and a learner with an intact copy would apply the same log differently. Keeping the unapplied commands with each checkpoint avoids the first fault, and needs a new stored format.
Logging a room's header with its first command after a checkpoint was also considered, and not built. The leader knows that header only while the room has no command
in progress, and a checkpoint can fall between any two commands of a busy room.

That shard keeps its database and serves no empty room, but `force-recover` failed at the same entry, so nothing restarted it. The forced recovery of a replica that is already
damaged now skips the commands of rooms whose headers are corrupt, and logs each room. The operator has accepted a loss, and the rooms are
[fenced](force-recover-discards-last-replica-for-one-corrupt-block.md) if they become readable. An intact replica still fails the command, so the read must fail in two processes before anything is skipped.

## Cost

One more lookup in memory per command of a room that has no other in progress. The first read of a corrupt block still stalls the store for up to a
second.

## Test

`TestCorruptHeaderOfASoleVoterFailsOnlyItsRooms` and `TestPebbleAnalyzesACorruptBlockOnlyOnce`. `TestSoleVoterReplaysACommitOfARoomWithACorruptHeader`
shows the open case, as an expected failure, and `TestForcedRecoveryRestartsAShardWhoseLogHasACommitOfARoomWithACorruptHeader` its remedy.
