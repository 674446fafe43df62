# A store at a new address took leaderships that hosts could not reach

**Found by.** An independent tester of storage, a model, on real processes.

**Symptom.** With no controller running, one of three stores restarted at another address. Every room then got 503, although all stores were ready.

**Cause.** A leader must be reachable by hosts. Stores learn each other's addresses from heartbeats, but hosts only from a view. The peers returned
the moved store's leaderships to it, among them that of the system shard, on which hosts depend while there is no controller.

**Fix.** A store that its view lists at another address says that it cannot lead, like one with a slow disk. It still votes and replicates, gets no
leadership, and hands over any that it wins. Teaching hosts the address through the other stores would have added a second source of addresses.

**Cost.** Leaderships stay unbalanced until a controller lists the new address.

**Test.** `TestStoreAtAnUnlistedAddressTakesNoLeadership`.
