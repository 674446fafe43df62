# Stores with low disks gave no replicas to new stores

**Found by** an independent tester, a model, in the area of storage.

## How it showed

Three disks were below their reserve. The operator added three empty stores, as the manual says. No data replica moved, and writes kept failing.

## Cause

The layout treated a full store like one that is down, and balances no shard with such a store. A full store must take no replicas, but must be able
to give them away.

## Fix

The layout has the condition `Full`. Shards on such stores are balanced like others. An exhausted store also lags, so a degraded shard may move that
one replica.

## Cost

None. The layout still evens out the numbers of replicas, not their bytes.

## Test

`TestFullStoresShedReplicasToAddedStores` and `TestExhaustedStoreShedsReplicasAlthoughItLags`.
