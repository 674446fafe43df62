# Runs on real machines

Current figures are in docs/performance.md. This is the order of the runs, and what each led to.

| Build | Run | Finding | Change |
|---|---|---|---|
| cb7297c | 10 machines, 600 edits/s, 150 s: power loss on one store and three times on all four, a two-way and a one-way partition, a disk at 20 IOPS, a host and a controller stopped for 10 s, a store destroyed | No violation in 98,000 versions. 153 sockets closed, around the total power losses. | None |
| 690fa68 | 24 x 2 cores, `studio` with its full state | Loading took 15-20 MB/s of log per store, so it would have needed about six minutes | Later runs have a mean state of 3 KiB |
| 690fa68 | 24 x 2, rolling restart | Latency noise held the drain pacer at its minimum. Drains took 50-67 s, the timetable went on, and 83,000 sockets closed. 14 turns "timed out" while they waited for the loop. | A deadline for drains; the turn timeout counts only running time; computations get half of a long iteration |
| 10b3f4c | 100 x 2 | An idle machine used 0.45 cores on keepalives and heartbeats. 11 healthy hosts were evicted for not reaching a store, and 12,933 sockets closed, 194 of them during the restart. | fleet-packets.md |
| aa76101 | 250 x 4, 300 hosts | The deploy and the single faults were survived. A cut-off zone caused a lasting collapse. Idle, roomd used 17 cores and the machines 153. | zone-failure.md |
| 5a5bec8 | 1,000 machines | Initialization took 110 s. The restart, at 3,200 moves/s on hosts that were already half busy, fell behind its timetable; hosts took a new incarnation 606 times, and most of their waits to rejoin named gateways that could not reach them. | The limit on evictions during an incident covers that cause too. **Not tested on a fleet.** |
| 3a9260c | 100 x 4, zone cut off | Recovered, with 44 evictions for 40 hosts in the zone | None |
| 3a9260c | 4 machines, after the changes to the log's buffers and to checkpoints: power loss on one store, and three times on all | No violation in 85,000 versions | None |

## Wrong guesses

- The plan was 250 machines with two cores, from a probe that gave 50,000 round trips per second between two of them.
  With a hundred peers each, a core carried only about 2,500 packets per second, and two-core machines were saturated at
  a proportional share of the load. The full run therefore used four cores, and still missed its latency goal.
- Batching was expected to grow with the fleet. It shrinks: 36,000 gateway-host links carry a few messages per second each.
- A rolling restart by timetable looked simpler than one that waits for each drain. It turned slow drains into an outage twice.

## Not done

- The 300-host run on the final code, hot rooms at their real rate, and full-size states.
- A restart that is paced by completed drains in `fleet`.
- Room affinity at gateways, and placement that gives each host few shards. They are the remaining ways to cut packets.
- Links only between stores that share a shard. Each of 120 stores had 470 store connections.
- Edits per core of `small-rooms` at two fleet sizes.
