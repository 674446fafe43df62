# A shard waits for a store that is down, although two disks are intact

**Found by** a review, in the simulator. This is the price of an earlier fix for lost writes, and it stays.

## How it shows

While one store is down, a second reboots or gets a new pod, or both others restart together. Their shards wait until the first store returns.
Releases before 697cb97 could resume.

## Cause

A restarted store may vote with one peer only if it can prove that its disk is not an old copy. The proof needs its shared memory, and a peer
that has kept running. In these cases one of them is gone, and an old disk looks exactly like a current one.

## Why it is not changed

Earlier releases also accepted a peer's notice of a clean shutdown. That notice vouched for an old copy, and the simulator
[lost an acknowledged edit](../restart-model.md). Waiting costs availability, but never a confirmed write.

## Cost

The shards are unavailable until the first store returns, or an operator runs `force-recover`. `check-stop` and `--safe-shutdown`
[refuse the planned stop](safe-shutdown-exits-when-peer-blips.md) that would lead here.

## Test

`restartmodel_test.go` searches a model of these rules for lost writes, and the restart tests of the replication package expect the wait.
