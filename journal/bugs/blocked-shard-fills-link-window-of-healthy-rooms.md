# A blocked shard filled the link window of healthy rooms

## Who found it

An independent tester (a model), in the area core.

## How it showed

20 rooms of shards without a quorum each got a frame of 1 MB. The editors of healthy shards on the same link closed with 1013.

## Cause

Once a link had 16 MiB of unanswered events, it sent nothing for any room. The limit slowed others than its holders.

## Fix

`linkBudget` counts the bytes by shard. A full link holds back only rooms whose shard has at least 512 KiB on it, and each of those may still have 4 KiB in flight. Acknowledgments and presence no longer wait for it.

## Cost

A link can exceed 16 MiB by 512 KiB and one frame per shard, and by 4 KiB per room.

## Test

`TestLargeFramesOfABlockedShardDelayNoOtherRoom`.
