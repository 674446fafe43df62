# The cost of a whiteboard edit and join

## Problem

An edit has a budget of a few microseconds per role. The first benchmarks showed two gaps: `json.Valid` was
24% of the profile of a small put and grew with the value, and a join to a 10 KiB board allocated 84 KB.

## Changes

Three alternating runs of each build, `-cpu 4` on a shared AMD EPYC machine under other load, in µs. Each
change affects only its own rows.

| Benchmark | Before | After | Change |
|---|---|---|---|
| put, 128 B | 3.6, 5.8, 3.6 | 3.6, 2.7, 2.5 | validate with gjson |
| put, 100 KiB | 474, 745, 518 | 216, 205, 225 | validate with gjson |
| edit, join and leave, 10 KiB | 109, 90, 79 | 42, 52, 44 | pooled encoding buffer |
| edit, join and leave, 1 MiB | 543, 419, 364 | 220, 231, 192 | pooled encoding buffer |

A wrong guess: the first version assumed that gjson recurses without a limit, and kept `json.Valid` for frames
with many brackets. Its source has the same limit of 10,000 levels, so that fallback was removed. `FuzzFrame`
compares the two validators, and found no difference in about 645,000 executions.

## Snapshots

Five thousand joins to a 64 MiB board would hold 312 GiB as copies. One cached encoding is no better while
the board is edited, since each edit invalidates it. The encoding is therefore kept as immutable segments by
key range, and an edit invalidates one. A join costs a reference per segment plus the segments edited since
the previous join; 64 KiB makes the two similar at 64 MiB. An edit, a join and a leave took 364 µs at 64 MiB
and 488 µs at 1 MiB in the same run, before the pooled buffer.

A `Part` wraps a Go string, so the type system guarantees that a shared segment is not modified, and its
UTF-8 is validated once instead of on every send.
