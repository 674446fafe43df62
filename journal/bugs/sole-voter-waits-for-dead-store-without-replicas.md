# A sole voter waited for a dead store that had no replica

**Found by** an independent tester (a model) in the area of storage.

**Symptom.** After a forced recovery and a restart, the shards waited for a store whose replicas had been rebuilt long before. It could not be decommissioned, because shard 0 waited too.

**Cause.** The [fix for images from before a growth](old-disk-of-grown-cluster-serves-alone.md) made a sole voter ask every store of its view, and a dead store stays in the view. The broken rule: a shard does not depend on a store that has been replaced.

**Fix.** A sole voter does not wait for a silent store that is outside the shard's placement and that its view lists as down or draining. The controller places no replica on such a store.
A controller's token was considered as the condition instead, but a reboot would then still have blocked the shard.

**Cost.** Such a store may have returned after an image was taken. It now counts like a store that was added after the image: if it is silent, the evidence must come from another store, a controller or the growth record.

**Test.** `TestSoleVoterWaitsForADepartedStoreOnlyIfThatIsInThePlacement`.
