# Waking every room at once

A benchmark with 130,000 hibernated rooms on one host closed exactly 16,250 sockets with a handoff timeout. That is
the share of one of its eight generators, which suggested that the other seven had just disconnected. Each close is an
event that wakes its room, and each waking room holds a coroutine until its load returns.

Closing 104,000 sockets at once reproduced a stall. One run each, on a loaded machine:

| | Goroutines | RSS after 11 s | Links to gateways |
|---|---|---|---|
| No limit | 93,000 | 1.5 GB | All eight lost; the host also detached all streams |
| At most 1,024 busy executors | 1,600 | 0.7 GB | Kept |

The limit costs time: after 11 s, 83,000 rooms had loaded instead of all. Rooms with only close events therefore go
last. A hard limit would let the loads of one unavailable shard block every other room, so 2,000 rooms per second wake
regardless.
