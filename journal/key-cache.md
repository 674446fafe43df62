# The key cache and the storage limit

## Problem

The median room has 10 KiB and should wake with one round trip. The largest have 64 MiB or a million log
entries, and should not load them for one edit. A turn must roll back, and a warm handoff must copy the
cache while turns continue.

## Decision

One B-tree of entries, and one set of the ranges in which the entries are complete. The alternatives were
rejected by reasoning: loading the whole room is unbounded, and a per-key LRU can answer neither a scan nor a
miss without the store.

- **Read-ahead.** A load continues past the requested keys. The room's own record sorts first and is read
  first, so a small room needs no special case.
- **Rollback** uses an undo log. A copy-on-write snapshot per turn would copy a path of tree nodes on every
  write, so snapshots serve only handoffs. A range deletion is undone by evicting the range.
- **Eviction** sweeps the key space cyclically above 32 MiB, with no bookkeeping per access. It can run during a
  scan; it then reapplies the turn's writes, which no load would return.

`BenchmarkWake`, with the store in memory, one run on a shared machine:

| After hibernation | Loads | Time |
|---|---|---|
| put, 10 KiB room | 1 | 53 µs |
| put, 64 MiB room | 1 | 159 µs |
| latest 50 of 1,000,000 entries | 2 | 1.5 ms |
| join with a snapshot, 64 MiB room | 69 | 513 ms |

The last row is the remaining gap. The first join after a move or a wake reads and encodes the whole room in
one turn, and the room's edits wait. A larger cache would remove the loads after a move but not the
encoding, and would hold a long log whole.

## The storage limit conflicts with blind writes

An exact size needs the old value of every written key, and a counter in every commit. That is a load per
put in a large cold room, and a third write in a whiteboard edit. The room keeps an upper bound instead,
stored with 64 KiB of slack. Only when the bound reaches the limit does it scan itself, and it then stays exact
by reading before it writes. A write is thus never refused on an estimate. The price is that scan: at
most once per activation, failed turn or deletion of an uncached range, and only with the bound at the limit.

## Testing

The model test uses 85 possible keys, pages of a few bytes and caches down to 0 bytes, and writes during
scans. Its first failure was its own: it read the next entry with a one-byte page, which holds two entries
if the first is empty. About 8,500 further executions found no defect.
