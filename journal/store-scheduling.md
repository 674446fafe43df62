# Store: finding leaders, batching and pacing

## Finding a new leader

A stopped or partitioned leader looks like a slow one, and a link's silence timeout (1.2 s) uses most
of the 2 s for which delivery may pause. Resending after a timeout would double the load on a store that
is already slow. Having stores push leadership changes would need a link from every host to every store.

The client instead asks the replicas who leads once a command is 40 ms old, and resends only to a later
term. In simulation, a commit submitted at the moment of the fault completes after 5 ms if the leader
was killed, and after 401 ms if it was stopped or partitioned. The election timeout is 400 ms.

## Order across queues

Separate queues let an acquisition overtake the same room's release. A room's command therefore joins the
queue that holds the room's earlier commands. Transfers and releases are queued with commits, because
they end a commit pipeline. In simulation, commits stay below 8 ms during a burst of 20,000 acquisitions.

## Rounds in flight

With a limit per shard alone, entries had two to five commands. Three variants ran side by side, three
times: 400 small rooms, 8,000 edits/s, 17 shards, 3 stores. The 32-core machine had a load average near
85, so only the entry counts are reliable.

| Limit | Entries | Store CPU per edit (µs) | p99 (ms) |
|---|---|---|---|
| 2 entries per shard | 19,736, 15,463, 16,842 | 164, 132, 145 | 89, 135, 135 |
| **Also 2 flushes per store** | 18,365, 13,562, 15,379 | 164, 127, 145 | 89, 154, 162 |
| Also 1 flush per store | 15,812, 12,742, 13,144 | 164, 130, 135 | 87, 223, 150 |

The expected CPU gain did not appear, and p99 may be worse. At this rate, system calls are 44% of a
store's profile, with `fdatasync` at 20%, and applying entries is 9%. The limit of two flushes stays
because it keeps the message rate independent of the number of shards, which five or six shards per leader
cannot show. It should be measured again on a quiet machine and with many shards.

## Activation rate

The first scanner gave each shard in turn up to 32 entries of what remained of the interval's budget of
100. With two shards, one always got 64 and the other 36, and the first began to repeat its requests while
the second still had a backlog: 9,196 of 10,000 overdue alarms were activated in 12 s. Every step now has
the same size, and a deficit carries over.
