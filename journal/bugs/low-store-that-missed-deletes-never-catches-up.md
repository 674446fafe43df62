# A low store refused the snapshot that would have freed its disk

**Found by** an independent tester, a model, in the area of storage.

## How it showed

One of three low stores was down while the operator deleted rooms. It returned, needed a snapshot, and stayed low and behind.

## Cause

A low store refused every snapshot. It must accept what may free space, as it already did for entries.

## Fix

A low store takes one snapshot at a time, only in place of a replica that it has. It ends the transfer before the received bytes could exhaust the
disk. The offer needs no size, so this also works with a leader of an earlier release.

## Cost

A snapshot that does not fit is sent in part, after pauses that grow to a minute. That store still needs more space, because a replica keeps its data
until its replacement is complete.

## Test

`TestLowStoreTakesOnlyASnapshotThatFits`.
