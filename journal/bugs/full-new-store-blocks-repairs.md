# A move to a full store blocked the repair of its shard

**Found by** an independent tester, a model, in the area of storage.

## How it showed

A new store filled up while it received replicas. The source of an unfinished move then died, and its replica was never rebuilt, although three stores
had space.

## Cause

The layout saw only the placement, in which the full store had already replaced the source. It never gave up a move that could not finish, and such
moves also used up the budget of all others.

## Fix

`Layout.AbandonMove` takes a shard away from a full store that is not its voter yet. The replica returns to its source, or goes to another store if
the source is retired. Such moves no longer count against the budget.

That alone would repeat the move forever, because discarding the snapshot frees the space. A store therefore reports that a replica did not fit, for
10 minutes or until it has space for twice what it had received. It counts as full meanwhile, and `status` says so.

## Cost

Reports have a new trailing field. A store that is too small still fills its disk once in 10 minutes.

## Test

`TestMovesToAFullStoreDoNotBlockRepairs` and `TestStoreRemembersThatAReplicaDidNotFit`.
