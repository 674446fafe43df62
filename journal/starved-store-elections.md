# The zone cut of the fourth full-fleet run: a starved store won the elections

The run's figures are in [fleet-deploy.md](fleet-deploy.md#the-fourth-run), and [takeover-packets.md](takeover-packets.md) has the previous analysis. **[M]** is measured, and **[I]** is inferred from data or code.
Times are seconds of the run. The cut began at about 416.7, and its hosts were evicted at 417.2. **The change below has not run on a fleet.**

## The cut closed 2,250 sockets of the other zones, against 835

**Question.** Did the shared packets, the announced leaderships, the queued closes or the mirrored links cause that? **Answer.** The cause is older, and both runs had it.
But in the [simulator](#change), two of those changes make it close more sockets, so they may explain part of the difference. The queued closes and the mirrors were not tested apart.

[M] The takeover as a whole was faster. Only its tail was longer.

| Of about 436,000 streams | Third run | Fourth run |
|---|---|---|
| Resumed after more than 0.8 s | 325,926 | 115,538 |
| After more than 1.2 s | 55,792 | 20,390 |
| After more than 1.6 s | 7,186 | 8,127 |
| Sockets that those gateways closed, including those of clients in the cut zone | 1,268 | 3,533 |

[M] **Every logged room was in one replica set, in both runs.** A gateway logs one closed room per second, and the room's ID gives its shard.

| | Third run | Fourth run |
|---|---|---|
| The starved store; its withheld cores in the cut, and in the 35 s before | 13; 2.2, 1.1 | 19; 2.5, 1.2 |
| It was degraded | In the cut | In the cut, at 417.65 |
| Shards that it won, although the other store had more CPU time | All four | All four: 10, 22, 34 and 94 |
| Their first entries committed, after the cut | 1.4 s | 1.4 s |
| Logged rooms in those four shards | 207 of 208 | 179 of 275 |
| In the four shards that the other store took from it | At most 1 | 96, of which 86 in shard 82. That had no leader in service until 418.5. |

**Wrong guess: the two host machines that had just been evicted.** [M] Machines 46 and 52 acquired no room. Each of the 31 machines that did had 2.4 to 4.6% of its acquisitions take over 1 s.
The closes were spread over the gateways too. No round of the other 22 stores took over 128 ms.

### The cause

[I] A store counts its election timeout in its own ticks, so that a paused process suspects nobody. A starved loop has late ticks. Until its own timeout, Raft ignores the pre-vote requests of the healthy follower, whose
election needs that vote. When the timeout ends, the starved store campaigns. The healthy one no longer preempts it, because that applies only to a first attempt. So the election is late, **and the starved store wins it.**

The fleet has no metric of ticks, so that is not proved. [M] Store 19's links had 91 ms of delay, and 40 of its rounds took over 128 ms.
[M] With three simulated stores, of which one runs once per 120 ms, that store won seven of eight elections, after 0.86 to 0.95 s. The eighth took 1.07 s.

The earlier tests missed this, because their starved store had been degraded before the cut, and lacked only bandwidth.

### Change

A follower now also forgets its leader when a pre-vote request arrives, if that leader has been silent for 250 ms by the clock and fewer ticks have passed than that time contains.
It needs two ticks, so it has read its links meanwhile. It then preempts the candidate only with a longer log. A store with timely ticks behaves as before, and no message or stored format changes.

[M] In the case above, the healthy store now wins all eight elections, after 0.41 to 0.50 s. The next table has the closes in a zone cut with 9 stores, 36 hosts and 1,750 streams, by seed.
One store is starved from the moment of the cut.

| The store's iteration; its writes per second | ce55bf38, the third run | Before the change | After |
|---|---|---|---|
| 120 ms; unlimited | 0, 0, 56, 9 | 20, 93, 49, 26 | **0, 0, 0, 0** |
| 180 ms; unlimited | 41, 121, 121, 94 | 43, 218, 212, 191 | 1, 0, 15, 21 |
| 120 ms; 600 | 161, 211, 220, 205 | 130, 99, 34, 102 | **0, 0, 0, 0** |
| Timely; 450 | 263, 251, 296, 171 | 192, 198, 19, 170 | 192, 198, 19, 170 |

The build of the fourth run closes fewer sockets than that of the third where writes are limited, **and about twice as many where only iterations are slow.**
[M] The sums of the first two rows are 188 and 664. On f34c4fb2 they are 12 and 246 without the 50 ms that a takeover's answers may wait, and 21 and 180 without the 160 ms between queries of a replica.
[I] Both cost margin, which a late election does not leave. They stay: with timely elections those sums are 0 and 37, and both [help hosts that lack packets](takeover-packets.md#changes).

**The bug remains in the second and the last row,** and the last is an expected failure. There the elections end in time, but the store cannot answer the takeovers of the shards that it already leads,
and it is degraded only after 2 s. The change also does nothing for shard 82, and a starved store still wins with the longer log.

**Not built: degrading a store for steal time.** [M] Both stores reported a CPU pressure of 1 just before the cut, and were in service. A store that has been degraded before the cut
[closes no socket](takeover-margin.md) at 450 writes per second. That is the next step. It needs a new report and a limit: in the third run, at least eight stores lacked over a core.

## 24 evictions in the 10 s after the heal, against 4

**Question.** Did the [refund of the removal budget](takeover-packets.md#after-the-heal) do more harm than good? **Answer.** The runs show no net harm, and no clear gain. It stays.

[M] Those were six events: machine 42, which had no room, one host each of machines 49 and 67, and machines 43, 54 and 65 with 15,000 rooms each. Machine 60 followed at 438.0.
The last four each had 99 to 141 waiting gateways, and 26 to 118 ms of delay on their links. [I] Without the refund, only the first event would have been allowed in those 20 s.

| [M] Gateways of the other zones, from 424 to 454 | Third run | Fourth run |
|---|---|---|
| Streams that changed owners | 70,000 | 221,000 |
| Handoff and stall timeouts, per 10 s | 68, 276, 554 | 555, 167, 41 |
| Their sum | 898 | 763 |
| Commits that took over 2 s | 12,593 | 12,716 |
| Closes that clients outside the zone saw, in the 30 s after the cut | 368 | 202 |
| 99.9% of the busy rooms' clients served, after the verified heal | 21.0 s | 11.6 s |

[M] **568 of the 577 log lines of those closes name a room of two replica sets:** that of store 19, which still lacked 2.6 cores, and that of stores 11 and 18. Most closes followed an eviction within 3 s.
[I] So the evicted hosts' other rooms resumed in time. Frames that already waited for a slow store had 10 s, and the eviction's handoff cut that to 2 s. The evictions thus did close sockets, which might otherwise have survived.
Whether the four machines would have stalled as machine 69 did in the third run cannot be known. The runs had different machines, and this interaction was not simulated.
A revert would bring back the 420 closes of `TestSaturatedMachinesAreReplacedAfterAZoneHeals`.
