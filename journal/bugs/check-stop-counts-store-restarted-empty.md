# `check-stop` counted a store that had just lost its disk

**Found by** an independent tester, a model, in the area of upgrades.

## How it showed

For about 0.1 s after a store restarted with an empty directory, `check-stop` approved the stop of a second one. All shards then became unavailable.

## Cause

The leader's report described the previous process, and the heartbeat came from the new one. Evidence about two processes was combined as if it were
about one.

## Fix

A voter counts only if its running process reports that replica, and passes the [shared test](check-stop-counts-store-with-full-disk.md).

## Cost

None.

## Test

`TestCheckStopCountsOnlyWritableVoters`.
