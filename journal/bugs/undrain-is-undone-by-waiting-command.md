# A waiting command undid `undrain`

**Found by** an independent tester, a model, in the area of upgrades.

## How it showed

`undrain` exited 0 while `drain` or `decommission` waited in another terminal. The node was emptied nevertheless.

## Cause

The commands polled with the request that starts the operation. A poll must not start what was canceled.

## Fix

A poll says that the operation has started, and fails if the node is not draining. A drain that still waits for its turn sends the view of its last
result, and fails if an `undrain` followed that view.

## Cost

The requests have new optional fields, and `undrain` always commits a view. The view lists each node's last `undrain`. At first that was in the
controller's memory, so a takeover before the next poll, 250 ms later, forgot it.

## Test

`TestUndrainEndsTheCommandsThatWait` and `TestUndrainOfAWaitingDrainOutlastsATakeover`.
