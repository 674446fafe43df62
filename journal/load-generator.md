# The load generator

All figures are single runs on a 32-core machine that other work kept at a load average of 35 to 55.

## A hot room on several loops

One loop takes longer to read 5,000 sockets than two gateways take to write them. So a room's sockets
are spread over loops, 1,250 each, which share the room's checker under a mutex.

| Design | p99 at 1M deliveries/s | p99 at 2M/s | Deliveries/s with 5M/s offered |
|---|---|---|---|
| One loop | 104 ms | 248 ms | not run |
| Four loops, mutex per frame | 1,032 ms | 10,355 and 10,879 ms | 0.48M |
| Four loops, mutex per batch of up to 1,024 frames | 55 ms | 51 ms | 1.76M |
| The same, with a decode cache of 16,384 frames instead of 512 | not run | not run | 2.31M |

The guess that a short critical section would only spin was wrong: locking per frame was four times
slower than one loop. The last design is in use. It kept up with 3.3M deliveries/s, at a p99 of
307 ms and a lateness of 107 ms, so above about 2M/s in one room the figures describe the generator.
The room's serial checker is the likely limit; it has not been profiled.

`small-rooms` at 80,000 edits/s took 5.0 generator cores, with a p99 lateness of 41 ms. 19,000 sockets
at 5,000 edits/s took 0.56 of one shared core and 179 MiB.

## Which edits met a move

Clients see epochs, not the moment at which a room stops. Counting every edit that may have been
outstanding misses none, but in `studio` most rooms are idle, and the edits on either side of a move
are counted too. In one rolling deploy that set had 1,327 edits with a p50 of 3.6 ms, against 3.0 ms
for all edits. Only 19 of them were in a room that was busy when it moved, with a p50 of 6.9 ms. The
wide set alone would flatter the result, so both are reported. An exact set needs the stop times from
the hosts, on the generator's clock.
