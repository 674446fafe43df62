# A store's identity files kept the IDs of isolated rooms

**Found by** a model tester of the replicas, who saw a room's ID in the files of a decommissioned store.

**Cause.** Those files have the last view that changed the stores, with its list of isolated rooms. Neither `release` nor the erasure of a store rewrote them.

**Fix.** A store saves a view that releases a room, and the erasure of a store removes the list.

**Test.** `TestIdentityFileLosesTheIDOfAnIsolatedRoom`.
