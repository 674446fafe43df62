# Moving work away from degraded machines

## Problem

On the 27-machine fleet, one machine with 40 ms of delay, 5% loss or slow syncs raised p99 from 34-50 ms to 100-145 ms
for as long as the fault lasted. The controller knew only dead and alive, and had five separate guards against evicting too much.

## Decision

A link appends a probe to a write that happens anyway, at most every 200 ms. It has the timestamps of an RTCP report, and
the sender's `TCP_INFO` counts of segments and necessary retransmissions.

A round trip has two ends, so a slow node sees all of its peers as slow. Each node therefore reports only what most of its
links have in common, and up to eight outliers. The controller's work stays linear in the nodes: a diagnosis takes 2 us
for 9 nodes and 114 us for 999. A node's summary takes 2 us for 10 peers and 0.3 ms for 1,000.

| Before | Now |
|---|---|
| Quarantine of a cut-off host, with its own backoff | It rejoins as degraded |
| Eviction budget | A third of a role may be degraded. A host evicted for silence counts as silent for 5 s more |
| Incident, with lifetimes per report and per eviction | A count of the hosts that are cut off, or degraded for that |
| Overload, derived from the throttle shares, which credits replaced | A count of congested hosts, with the same hysteresis type as a node's fault |
| A link's allowance | Its smoothed round trip |

[Evictions](failure-detection.md) are decided by the same package. A missing connection is treated like delay: what most of a store's or gateway's
hosts have in common is its own fault.

## What failed

- **Round trips alone.** A real host that ran for 10 ms of every 100 was not detected in 60 s. It sends its requests while it runs, and gets
  the replies before it stops. Only its gateways' links showed the delay, and they were a minority. Timers at random intervals detect it in about 2 s.
- **Counting every peer.** A delayed host dials other hosts to hand over its rooms. Their shortest round trip includes the
  fault, so they outvoted the older peers and the host returned while still slow. A peer now counts once it was seen in a good window.
- **Loss only once most peers have lost a segment.** With a few segments per link and second, that took over 5 s. Instead the half of the traffic
  with the worst history is omitted, which leaves an unbiased sample.
- **Treating a silent node as healthy.** Loss also delays the reports, which erased the evidence.
- **The usual timeout for a lossy host.** Two losses in a row exceed 500 ms. That evicted the host in 5 of 12 simulated runs, and one of three hosts on the fleet.
- **Draining the first slow host after an overload.** It was only the fullest, and its rooms overloaded the others again.
- **Postponing evictions only during a confirmed overload.** Queues exceeded the host timeout before the confirmation, and the last
  congested host was evicted after the end. The guard now lasts from the first sign to the last host.

Not built: absolute round trips compared within a zone, since the median depends on which peers a node happens to talk to.
Loss inferred from round trips would hide among scheduling noise on busy links, where TCP repairs a loss in about one round trip.

## Measurements

In the simulator, with 50 edits/s per host, 5% loss on a host or store left it without work after 2.5 to 4.5 s (64 runs, median 3.5 s).
1% loss on every host moved nothing in 16 runs of 20 s. `BenchmarkZonePartition` at 600 us recovers as before.

In two early runs on the fleet, p99 was 28 to 39 ms during the faults, against 28 and 34 without. Delay, loss and CPU starvation were detected
after 1.7 to 3.3 s. A delayed host had moved its 1,750 rooms after 3.9 s, a lossy one after 4.5 s, and a starved one after 7 s.
The second run had credits, workers, and busy rooms moving first; what that order gains by itself was not measured.
Steady 100 ms syncs were detected within 3.7 s. Under a milder limit on IOPS, only some syncs were slow, and detection took 6 to 22 s.

The released build ran on the second run's machines, with faults of 18 s. Its p99 was 34 ms when healthy, 106 with a delayed host,
203 with a starved host, and 209 with a starved store. With a lossy host it was only 41, against 110 in the earlier measurement.

Bursts of load also degrade stores. That happened to one while 191,000 sockets connected, in one of three runs, and to one to four
in every run's final read of all rooms. In the last of those, shards had lost their leaders before the first store was degraded, and
118 sockets closed. Whether moving leaderships made that worse is unknown. Stores have since reported their CPU use. As with hosts, one that is
busier than the others keeps its work, and so do all if the others have no capacity.

A later run left only 7 s between faults. Against 34 ms when healthy, it missed the goal with a lossy host (43), a lossy store (65) and a starved host (50). Its p99 was 53 ms before the lossy store's fault
and 56 ms after it, so that fault alone does not explain its 65 ms; the network floor was not measured. One store was still degraded while the sockets connected.
None was in the final read, which closed 78 sockets nevertheless.

## Intermittently slow machines

[Two runs with 45 s between faults](earlier-figures.md#degraded-machines) used f6b3ac2 and a build shortly before eb018f2.
In the first, a delayed or lossy host was empty after 4.0 to 5.4 s, and a starved one after 7.6 s. The final read of all rooms closed 41 sockets in the first run, and none in the second.
All machines of the second run had shown at most 1% of CPU steal for 12 s, which predicted nothing.

| Miss | The second slow machine | Reaction |
|---|---|---|
| 65 ms; 34 to 37 until that machine slowed | A host with 1.4 cores of steal | Degraded after 16 s |
| 89 ms | The same host, with 1.3 cores | Degraded after 6 s |
| 49 ms | A store, which had 24 probe samples above 25 ms in 10 s | None |
| 96 ms; 37 to 42 until that machine slowed | A store with 0.8 cores of steal, whose syncs had a p95 of 37 ms | `status` named its links |

The mean round trip of the last one was 7.6 ms, beside 6.6 on a gateway's machine. Other rules were replayed on the probe's samples, in 127 windows
of 4 s for each of 14 machines, without the injected faults. None ran in the product.

| A machine is an outlier above | Flagged windows: first run, second | Machines flagged | Of the four, found within 8 s |
|---|---|---|---|
| **Twice the median of the means, plus 10 ms** | 5, 1 | 1, 1 | 1 |
| The same for p95 | 30, 5 | 1, 2 | 1 |
| Twice the median of the means | 149, 37 | 4, 6 | 4 |
| The same for p95 | 102, 32 | 6, 6 | 4 |

The rules that find all four would take up to six of 14 machines out of service within eight minutes, so the tolerance stays.

## Costs

- A host that is slow only under load looks healthy once it is empty. It returns and relapses, 6 times in its first hour and then every 20 minutes.
- A process that starts on a machine whose network is already slow takes that delay for distance. Loss and CPU starvation still show.
- 5% loss needs about 100 segments per second to be detected, so an idle node is not.
- A cut-off host returns after 20 s instead of 2 s.

## Evictions under even loss

With 1% loss on all six hosts for 20 s, 4 of 120 simulator seeds evicted a live host whose heartbeat was 550-700 ms late. The longer
timeout depended on the lost segments behind the typical loss rate, which omits the lossiest peers. Pooling that count over all hosts changed
nothing (4 of 120). A host now also counts as lossy if a tenth of its traffic has peers with recent loss: 0 of 120. If such a host does die
silently and no gateway misses it, its eviction takes 5 s.

Of 1,500 further seeds, two still move rooms. One evicts a host 3.75 s after the loss began, before that host had the longer timeout. The other
degrades a host whose few segments showed 6% loss for 1.4 s. A stricter threshold would lengthen the tail below, so it stays.

## The tail of loss detection

With 5% loss, a simulated host needed over 5 s to lose its rooms in 4 of 64 runs. A node omits its lossiest peers until
enough of its traffic has lossy ones. The rest was a small sample, whose windows without loss undid the confirmation.

| Share of traffic from which all peers count | Median (s) | Slowest three (s) |
|---|---|---|
| Three quarters | 3.06 | 6.02, 6.11, 6.63 |
| Two thirds | 3.05 | 4.74, 4.88, 6.02 |
| **60%** | 3.01 | 4.63, 4.74, 4.88 |

The same 64 runs chose the value. On the fleet, detection then took 2.2 to 2.9 s.

Of 100 other seeds, two need over 5 s. In one of them, the host lost only 2.7% of its segments in the first two seconds, by chance. A third evicts the
host after 0.75 s, because its heartbeats and then the redial were delayed by loss. In a fourth, the degraded store gains a leadership again.
