# Overload

**Problem.** `small-rooms` at 100,000 edits/s on 3 cores fell to 10,000 edits/s at first. Shards lost their
leaders and 8,255 of 10,000 sockets closed. On 2 cores a healthy host was evicted. Hosts ran every event
that they had, so the queue formed in the store.

| Change, cumulative (one run each) | Sockets closed |
|---|---|
| A host bounds its uncommitted turns; streams share a link in batches of 8 | 800 and 85 in 10 s |
| Stream windows of 64 while a host is behind | 3,032 in 20 s |
| Windows of 16 when it is further behind; batches of 8 removed | 167 in 20 s |

Alternating 10 s runs: v0.1.0 committed 16,300, 24,400 and 22,000 edits/s and closed 5,176, 5,970 and
6,531 sockets in 3.6 GiB. The new build, which also has other speed work, committed 37,700, 40,000 and
46,700 and closed 72, 3 and 1 in 2.5 GiB. Neither evicted a host. Below the closes that remain is
probably the order of arrival within a room: a stream waits behind the others' windows.

## Flood

Other rooms first seemed to wait 14 s. That was the generator, whose loops they shared with the
flooding clients. The real fault was that output outran all 5,000 readers, and all were closed. A
gateway now holds input back while most sockets are blocked. With 2 gateways no socket closed (one
run). **Open:** with 40 gateways about 5,800 still close; the cause was not established.
