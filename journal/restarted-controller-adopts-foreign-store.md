# Restarted controllers adopted the cluster of a foreign store

**Found by.** An independent tester of storage, a model, on real processes.

**Symptom.** One store ran with the directory of a deleted cluster. After a restart of all controllers, they followed that cluster and refused every
other node, even once that store had stopped.

**Cause.** A controller has no disk, and the first store to connect determined its cluster for good.

**Fix.** That choice is now provisional. The controller changes to the cluster with the most live nodes, and then discards all that it has learned.
The choice becomes final when running nodes have had 350 ms to connect and a majority of that cluster's system shard is alive, or when another
controller supplies a view. Until then the controller does not take over, and gives no view to a node without a cluster. Waiting for a quorum
before any choice was rejected, because `status` and `force-recover` need a view without one.

A foreign cluster with a quorum of its own is still adopted if it is the only one that runs. Nothing distinguishes it from the right one then.

**Cost.** If all controllers restart, none takes over in its first 350 ms.

**Test.** `TestRestartedControllersIgnoreTheClusterOfAForeignStore`.
