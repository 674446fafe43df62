# A needed store exited when its last peer restarted

**Found by** an independent tester, a model, in the area of upgrades.

## How it showed

With one store down, a second kept serving after SIGTERM, as it should. When the third crashed for a second, the waiting store exited, and no shard
could resume.

## Cause

A store without a connected peer concluded that the whole cluster was stopping. Silence is no consent.

## Fix

The whole cluster is stopping only if every store that is connected or has replicas has said so. The announcement stays valid after its process exits,
until a new process sends a heartbeat. Every graceful stop now sends it at once, also without `--safe-shutdown`.

A timeout after which a silent store counts as stopped was rejected, because it only moves the fault to a longer restart.

## Cost

If a store with replicas has crashed, the stores that its shards still need do not exit on the first signal, even if all get one. They need a second
signal or the supervisor's timeout, which loses nothing.

## Test

`TestSilentStoresDoNotAllowAStop`. `TestAllStoresCanStopInSuccession` shows that a cluster can still stop.
