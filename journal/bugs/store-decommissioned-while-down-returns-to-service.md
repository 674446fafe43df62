# A store that was decommissioned while down returned to service

**Found by.** An independent tester of storage, a model, on real processes.

**Symptom.** A stopped store was decommissioned and then started. It got replicas within seconds, without `undrain`.

**Cause.** A decommissioned store must rejoin as draining. It knew of its state only from a view that listed it as draining, and had missed all of those.

**Fix.** Nothing but decommissioning removes a store's ID from the view. A store whose previous view lists its ID, and whose next view does not,
therefore registers as draining. It keeps the previous view on disk until it is listed again, so a restart in between draws the same conclusion.
A record in the view was rejected: it would never expire, and could not tell the old disk from an empty one with the same ID, which is a new store.

**Cost.** If a forced recovery of the system shard loses every view that listed a new store, that store needs `undrain`.

**Test.** `TestStoreDecommissionedWhileDownGetsNoReplicasUntilUndrain`, `TestStoreRemembersItsRemovalFromTheViewAcrossRestarts`.
