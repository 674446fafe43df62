# A lossy host was evicted during its drain

**Found by** the simulator: `TestLossyMachineLosesItsWork` failed this way with seeds 43 and 51 of 60, and after later changes with 49, 154 and 171 of 200.

**Symptom.** A host with 5% loss was degraded, and was evicted 0.3 to 0.55 s later. Its remaining rooms were taken over instead of moved.

**Cause.** One lagging link made a degraded host stalled, and a stall of 250 ms evicted it. That rule is meant for a host with limited bandwidth, whose
queue lasts ([measurements](../stalled-hosts.md#hosts-whose-busy-links-lag)). Under loss, a link also lags while one segment waits for its retransmissions.

**Fix.** If only one link lags, and the host's links lose under 10% and have no queue, the stall must last 750 ms. Every other stall is judged as before.

| Simulated loss | Seeds | Evictions before | After | Seeds with closes, before and after |
|---|---|---|---|---|
| 5% | 200 | 3 | 0 | 0 |
| 8% | 100 | 10 | 6 | 1 |

**Cost.** Such a host is evicted 0.5 s later if its link does not recover. The change was not measured on real processes.

**Tests.** `TestLossyHostIsNotEvictedDuringItsDrain` and `TestOneLaggingLinkOfALossyHostGetsTimeForRetransmissions`.

**Open.** In 2 of those 200 seeds, before and after, the host still has rooms 5 s after the loss began. No socket closes. That is the
[tail of loss detection](../degraded-machines.md#the-tail-of-loss-detection), and `TestLossyHostIsDrainedWithinFiveSeconds` is its expected failure.
