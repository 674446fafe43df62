# Large rooms that woke together exhausted their hosts

## Who found it

An independent tester, a model, in the area stress.

## How it showed

Clients joined 40 hibernated rooms of 32 MiB at once. Both hosts exceeded their 1 GiB before any join had finished.

## Cause

The cache limit must cover all loaded state. A room was counted and evicted only between batches, and the work queue served pages round-robin, so all rooms grew together and none could be evicted.

## Fix

Each page counts against the cache limit when it arrives. While running batches hold a quarter of that limit, large loads wait, except for the oldest. Loads of up to 1 MiB wait only at half.
A batch that has waited 500 ms for its shard no longer counts as the oldest.

In two runs of the original case, all 40 joins succeeded within 6 s, and the hosts' sampled memory stayed below 900 MiB.
Admitting wakes by size was not built, because a room's header does not have its size, and a turn may read only a part of it.

## Cost

When memory is short, large rooms load one after another, and the last can pass their deadlines and close with 1013. The caches that incoming moves copy are not part of this budget.

## Tests

`TestSimultaneousLoadsOfLargeRoomsStayWithinTheCacheLimit` and `TestLargeLoadFromAnUnavailableShardDoesNotBlockOthers` in `internal/host`.
