# When a store is ready

## Problem

Kubernetes and most deploy scripts restart the next store as soon as the previous one is ready. A store was ready if
none of its replicas waited for anything. An empty disk has no replicas, so such a store was ready as soon as it had a view.

The multi-process test of rolling restarts passed, because it keeps the disks. Reading the check raised the suspicion,
and `TestNextStoreCanStopAsSoonAsTheRestartedOneIsReady` confirmed it: with empty disks, commits stopped for the rest
of the test's 30 s of virtual time.

## Options

- **Require `check-stop` between restarts.** It existed, but a StatefulSet does not run it.
- **Ask the controller.** Not built: stores must become ready with no controller, as after a power loss.
- **Compare the replicas with the view's placement.** Chosen. For each shard that is placed on it, a store must be a voter
  outside a joint configuration, with a log that reaches what its peers reported when it started. The cost is that a store
  is also unready while it receives a replica during rebalancing. No traffic depends on a store's readiness.

## Measurements

One run in three network namespaces, with 64 shards, link and client TLS, 1,000 sockets and 300 edits/s. Each
controller, store and host was restarted, and then each store's disk was emptied, waiting only for `/readyz`
(and running `check-stop`, which passed each time). An empty store was ready after 1.6 to 2.2 s, polled every 0.5 s. No socket
closed, and the slowest edit took 165 ms.

The same cluster then lost two of three disks. `force-recover` took one command and 3 s per shard, which would have been
195 s. With `all` and 64 overlapping requests, the 65 shards took 6.4 s.

Two of its stores later restarted on a newer build, and never became ready. `ReplicaReport` had gained a field without a
`HasMore` check, so the old store's answers failed their link, and nothing was logged. A test now decodes the earlier
release's messages, and a link logs a message that it cannot decode.
