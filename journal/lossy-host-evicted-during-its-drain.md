# A lossy host can be evicted during its drain (open)

**Found by** the simulator: `TestLossyMachineLosesItsWork` failed this way with seeds 43 and 51 of 60.

**Symptom.** A host with 5% loss is degraded, and is evicted about 0.55 s later. Its remaining rooms are taken over instead of moved.

**Cause.** One lagging link makes a degraded host stalled, and a stall of 250 ms evicts it. In both seeds, the host listed one store
as lagging for at least that long, while no gateway waited for it.

**Not fixed.** That rule keeps the sockets of a host with limited bandwidth open ([measurements](stalled-hosts.md#hosts-whose-busy-links-lag)).
A longer delay for a single store link without a queue is untried, and needs those measurements again.

**Test.** `TestLossyHostIsNotEvictedDuringItsDrain`, an expected failure.
