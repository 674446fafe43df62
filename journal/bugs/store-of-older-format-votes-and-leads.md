# A store that could not read the cluster's format voted and led

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** A store of 697cb97 started with an empty directory in a cluster of format 5. It was not admitted, but it got replicas, was ready and counted for `check-stop`. After a restart it refused its own directory.

**Cause.** Only admission checked the format, and replication identifies a store by its ID. A build that cannot read the format must have no replica.

**Fix.** A link's handshake states the sender's newest format. From format 5 on, a store refuses links to and from a store with a lower one. That also covers a disk image from before the upgrade, which withholding the view would not.

**Cost.** One trailing field in `Hello`.

**Test.** `TestStoresRefuseLinksWithAStoreThatCannotReadTheFormat`.
