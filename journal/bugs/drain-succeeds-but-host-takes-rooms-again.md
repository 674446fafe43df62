# `drain` succeeded for a host that had restarted

**Found by** an independent tester, a model, in the area of known bugs.

## How it showed

A host was killed and restarted during its drain. The command exited 0, and the host took new rooms.

## Cause

The controller reported completion whenever the drained incarnation was gone. Success must mean that the host has no rooms and gets none.

## Fix

The drain completes only if the host is draining and empty, or has shut down gracefully. If it was removed as failed, the command retries until its
`--timeout`. It follows a host that rejoins as draining, as after a pause, and fails for one that is active.

## Cost

`drain` now exits 1 if the host crashes and stays down.

## Test

`TestDrainOfAnEvictedHostCompletesOnlyIfItRejoins`, and `TestDrainReportsProgressAndCanBeCanceled`, which had expected the false success.
