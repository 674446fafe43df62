# Restarted controllers adopted the cluster of a foreign store

**Found by.** An independent tester of storage, a model, on real processes.

**Symptom.** One store ran with the directory of a deleted cluster. After a restart of all controllers, they followed that cluster and refused every
other node, even once that store had stopped.

**Cause.** A controller had no disk, and the first store to connect determined its cluster for good.

**Fix.** That choice is now provisional. The controller changes to the cluster with the most live nodes, and then discards all that it has learned.
The choice becomes final when running nodes have had 350 ms to connect and a majority of that cluster's system shard is alive, or when another
controller supplies a view. Until then the controller does not take over, and gives no view to a node without a cluster. Waiting for a quorum
before any choice was rejected, because `status` and `force-recover` need a view without one.

A second review, also by a model, led to four more ways in which another cluster's state arrived. Each was reproduced in virtual time.

| Way | Fix |
|---|---|
| A foreign store had a quorum of its own, and of the right cluster only hosts and gateways ran | The choice is not final while another cluster has more live nodes of any role |
| A controller of another cluster had a listed address, or had chosen wrongly | Its view is accepted only after 350 ms, and under the same condition |
| A controller without a view listed a foreign store under the ID of a real one, and stores dialed that address | A store gets no directory that has a store of another cluster |
| A node without a cluster got one controller's forced recoveries, and could then join another's cluster, whose replicas they would stop | Only nodes that have the cluster's view get them, which is still before their admission |

The removal of decommissioned stores was read too, and uses no report of a foreign node.

A foreign cluster with a quorum of its own was still adopted if it had the most running nodes. That was listed as an outage, but it gave wrong answers: after a power loss, the stores of a replaced cluster
served their old data and acknowledged writes. Controllers now [record their cluster](../controller-record.md), and count nodes only if no record names one. The shards of such a cluster then wait for an operator after a power loss.
A node without a disk joins the cluster of the first listed controller that answers with a view.

**Cost.** A restarted controller is not ready, and does not take over, in its first 350 ms. If all restart without their records while the leftover nodes of a deleted cluster outnumber
those of the current one, none takes over until the leftovers stop.

**Tests.** `TestRestartedControllersIgnoreTheClusterOfAForeignStore`, and `foreigncluster_test.go` in `internal/controller`.
`replacedcluster_test.go` there has the records.

The first fix missed a current controller that starts late. [The record](../controller-record.md#what-tests-on-real-processes-then-found) has those cases and their fixes.
