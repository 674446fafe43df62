# One flow control

**Problem.** Six mechanisms limited input: the join window, the controller's throttle shares, a rate limit on ends of streams, a stepped
window, the event throttle and turn credit. Two refused joins, so clients slept through a backoff while hosts were idle.

**Design.** Frames follow their link's window and a credit from their room. Joins and ends wait for permits. All follow the least queueing time of a period, as CoDel does.

- The credit is a rate, spent in one batch per period. A window of one event on 40 gateways is still too fast for lagging readers.
- Gateways size the permits, because only they see the queues of the network in both directions.

## Credits alone

An idle 32-core machine, alternating, with one generator for both. `bench/overload.jq` prints the figures. The new build (17bb701) had a
target of 250 ms, and also keeps snapshots out of the log, so the gain of flow control alone is unknown.

| Workload | 36ae850 | New |
|---|---|---|
| `reconnect-all`, from the first redial to the snapshot, with the 1 s outage: p50, p99.9 | 6.8, 23.6 s; 415 further closes; 779 clients without a socket at the end | 2.6, 9.2 s and 2.7, 9.4 s; none |
| `flood`: p99 of other rooms | 5.5, 5.8 ms | 5.8, 6.2 ms (34.8 ms in one earlier run) |
| `flood`: senders closed | 0 | 4,346 and 4,718, after 10 s |
| `overload` at 120,000 edits/s, just above capacity: edits/s, p50 and p99 of steady rooms | 118,800; 0.47, 1.1 s | 114,700; 0.72, 1.9 s |

With a target of 100 ms, twice the capacity of one server core on a loaded machine (one run each) gave steady rooms 3.3 and 9.4 s on 36ae850,
and 1.3 and 4.8 s with no undelivered edit on the new build.

## The window

At three times the capacity, credits alone failed. On one server core, timestamps showed that an iteration of a gateway read 512 sockets and wrote
to about 130, so output waited 2.5 s. The poller reached a link only every few iterations, and 4 MiB of events were in flight on it.

Each row is one run on one core of a loaded machine, at 100,000 or 150,000 edits/s. Goodput varied by a third between equal runs.

| Variant | Steady rooms' p50, p99 (s) | Result |
|---|---|---|
| Credits alone | 2.0, 3.8 | |
| Links are read in every iteration, and a fair queue orders socket writes | 0.6, 3.8 | Busy rooms' output waited 11 s. Only the first part was kept. |
| An iteration writes to every ready room instead | 1.2, 2.7 | Kept |
| With a rate per stream, sized by the link's latency | 0.8, 1.9 | A lower rate makes batches smaller, and so lowers the capacity. |
| With a fixed window of 512 KiB and fair queueing | 0.4, 0.7 | With 24 links on four cores, p50 was 2.0 s, and 0.6 s at 128 KiB. |
| **With a window sized by queueing time** | 0.5, 1.1 | Kept |
| The same, and a waiting room's sockets are read less often | 0.4, 1.0 | No gain in goodput |
| The same window, and 64 events per iteration | 1.5, 2.9 | Steady sockets wait longer to be read. |

In three alternating runs on that core, steady rooms' p99 was 7.9 s, 8.3 s and infinite on 36ae850, and 1.0, 1.1 and 1.1 s with the window.
[Performance](../docs/performance.md#overload) has later figures.

**Slow disks.** A credit first counted commit latency. With syncs of 150 ms, which no lower rate shortens, a room fell from 100 to under 20 edits/s and its
senders closed. It now counts only the wait for a turn; the slowest acknowledgment then took 0.72 s. A window keeps 64 KiB in that case. With commits of 200 ms, permits fell to one, and 40 simulated joins per second
took 10 s at the median. All gateways together now keep 16 per host, which gives 0.2 s. With 32, hosts with limited bandwidth did not recover from an outage, in five of five seeds.

**Heartbeats.** Control links set `SO_PRIORITY`. In a namespace whose 100 Mbit/s `pfifo_fast` queue was saturated, their round trip fell from 112 to 0.1 ms.
Queues in switches, tunnels and relays, and the simulator's, have no priorities.

## Backlogs

**Problem.** The window bounded the queues behind a gateway, but the gateway still decoded up to 2 MiB per room into one FIFO queue.

- In `overload`, reading, decoding, collecting and expiring frames that were never served took over half of a gateway's profile. Reads were late, and a deadline began at the read, so sockets closed after the checker's limit.
- In `flood`, 40 gateways accepted 400,000 edits, which is minutes of work, and closed their senders after 10 s.
- A join or another socket's edit waited behind the whole queue.

**Design.** A stream holds two unsent frames per socket, and the rest stays undecoded. A socket with such a backlog is read four times per wait of its
oldest input, and a postponed read keeps the time at which the input arrived. A room's gateways share its input limit, and frames beyond half of a share have no deadline yet.

Admission by time alone was not built. It would leave a slow room's frames in TCP's buffers without a limit, but P5 requires an answer or a close
within 10 s unless 512 KiB are waiting. So a gateway must know the age of that much input, and a room that cannot answer it in 10 s closes its senders.

| Change | By itself |
|---|---|
| Undecoded backlogs | Decoding fell from 21% to about 10% of a gateway's profile, and the gateways' RSS from 715 to 420-466 MB (half of `overload`, loaded machine). The change in goodput was within the noise. |
| A shared input limit | `flood` with 1,200 sockets on 8 loaded cores: 544 closes before; 47 if all of a share has deadlines; 0 and 0 with half. With 5,000 sockets there, whose generator hardly read for 8 s: 484 and 7. |
| The new owner interleaves gateways | Moving a room with 40 ms turns and a backlog: 3 handoff timeouts before; none in two runs after, which also had backlogs |
| A credit is at most 100 ms of turns | A model with 40 ms turns queued for 45 s, because the credit halved once per queueing time. It now stays below 2 s. |
| One batch past a full window, instead of seven | A link's latency in the first seconds of `overload` fell from 742 and 326 ms to 124 ms |

**Wrong guesses and rejected variants.**

- The first version passed on 8 cores, and violated P5 in 9 to 16 rooms in each of three runs of the full workload. A client that rejoins sends its overdue edits at once,
  so backpressure begins and ends often, and later frames waited behind frames without a deadline. `TestOverloadedRoomsAnswerOrCloseInTime` reproduced that.
- Ending a gateway's pause at the new owner's first broadcast would hide an owner that never handles its events.
- Capping a credit at the events handled per period raised a shared queue's worst delay from 0.98 to 1.13 s.
- The commit "Count a batch's overhead in a larger window" is reverted. Steady rooms beside a limited store had a p99 of 522 ms instead of under 300.
  On a machine with much stolen time, neither it, nor other overheads, nor half the weight for long backlogs gained more than the noise.

**Earlier figures.** Before backlogs, `overload` had a goodput of 108,000 to 116,000 edits/s, against 92,000 to 112,000 for 36ae850, each alone on the machine. Half of that was
first reported, from one of two generators. Steady rooms' p50 and p99 were 0.5 and 2.6 s, so backlogs improved neither these nor the goodput. `flood`, shortened to 6 s, closed 1,244 to 3,327 sockets.

**Why steady rooms keep a tail.** The window is max-min fair. At 110,000 edits/s, each of a room's two streams gets 29 edits/s, and only in large batches.
The busiest steady room sends 38, which is 2% of its class's edits, and the least busy of the busy rooms sends 36. No rule based on rates can tell them apart, so only more capacity lowers that p99.

## What failed

Recoveries are those of `TestHostsWithLimitedBandwidthRecoverFromAnOutage` within 100 s, for 20 times of the fault.

| Changes, cumulative | Recoveries |
|---|---|
| A limiter that becomes idle starts again with four permits | 16 |
| It keeps a reduced window | 20, the slowest in 82 s |
| No permits while the link is late (not kept) | 19 |
| Streams of a late owner do not ask other hosts, which had used a third of the bandwidth | 17 |
| A target of 100 ms instead of 250 ms | 20 in each of two variants; median 26 s, the slowest 39 and 89 s |
| A credit grows by a third per period instead of by half | 20; median 25 s, the slowest 33 s |

**That test is still marginal.** Over 18 seeds it fails twice, whether or not credits count commit latency, and also with a smallest window of 16 KiB.
Without the rule of one event per stream on a late link, it fails three times, so that rule stays. The cause is unknown.

- Reducing a credit again on samples from before the last reduction left the receiver idle for 15% of a unit test.
- By reading, the retries for one stalled shard could hold all permits. Such shards now have their own queue.

## Idle sockets in a flooded room

Dividing the room's input limit among its gateways made a socket that sends little wait until its neighbors' backlogs had drained. With a
scripted host, ten flooding sockets and a room that slows from 1,000 to 10 events/s, these are the longest of 25 waits, rounded up to seconds:

| Rule | 1 gateway | 2 | 8 | 40 |
|---|---|---|---|---|
| No socket exceeds the share | 9 | 9 | 11 | 33 |
| A socket without uncommitted input may, unless it is already paused | 9 | 3 | 3 | 27 |
| The same, also if it is paused (chosen) | 9 | 3 | 3 | 3 |

The room's whole limit still applies, so one gateway gains nothing; there the flooders' deadlines end the wait. Without that limit,
`TestFloodStaysWithinRoomLimitAndIsServedFairly` held 9 MB instead of 0.5. The exception ends while the first paused socket is idle too, because
sockets that send one frame per reply could otherwise starve it.

In alternating runs of `flood`, neither build closed a socket. Other rooms' p99 was 13 and 13 ms with the rule, and 17 and 24 ms without it.
