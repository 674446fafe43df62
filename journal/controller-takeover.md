# When a standby controller takes over

## Problem

The store fences a stale controller, so a takeover is always safe. The question is when to
attempt one. It must be quick enough that the loss of a host together with the active
controller fits in the 2-second pause, and two controllers that cannot reach each other
must not take the system room from each other forever.

## Options

| Trigger | Assessment |
|---|---|
| The standby stops hearing the active controller | Not built: it duels whenever only that route is cut. |
| The active controller stops renewing a lease in the store | Not built: an idle cluster would fsync about ten times a second, and a controller that reaches the stores but no host would keep its lease. |
| Any member reports that no active controller answers it | Duels in `TestPartialPartitionsCauseNoDuel`. |
| Most members, or most voters of the system shard, report that | Chosen. Majorities intersect. In that test the epoch is stable on all 40 seeds. |

Standbys wait 250 ms per live controller with a lower ID. Removing that delay at first failed
no test, because the tests started all controllers in the same instant, and the condition on
`Acquire` then picked one. With random tick phases, a second standby replaces the first, and
`TestOneStandbyTakesOver` fails without the delay.

## Measurements

Milliseconds from the fault. Simulation: 10 seeds. Processes: `roomd dev`, idle, on a shared
32-core machine, three runs, to the timestamp of the controller's log line (for an eviction,
that precedes the commit).

| Fault | Simulation | Processes |
|---|---|---|
| Controller killed, until takeover | 135-222 | 142-210 |
| Controller stopped, until takeover | 335-422 | 363-399 |
| Host stopped, until eviction | 455-534 | 493-518 |
| Host and controller stopped, until eviction | 454-534 | 496-529 |
| Host killed, until eviction | 4-35 | 17-44 |

Losing the controller adds nothing to the detection of a stopped host, because standbys run
the failure detector too.

## Controllers without a disk

A controller fetches the newest view from the nodes, and takes the cluster's identity only
from a store. Initialization has no log, so its order makes it safe; `bootstrap.go` has the
rules. `TestInitNeverBootstrapsAnEmptiedStore` found a hole in them: a controller that had
just started saw two emptied stores before the surviving nodes had redialed, and created a
new cluster on them. A controller now draws no plan in its first 350 ms. It still cannot know
of a cluster none of whose nodes reach it; those nodes then refuse the new cluster's ID.

A removed incarnation must never return, even if it never saw the view that admitted it.
A bounded list of tombstones would make that only probable. Instead the node states through
which view it knows that it was not listed, and takes a new incarnation if it skips a view
while it waits. The controller remembers only the removals of its own term.

A standby must be able to force a shard's recovery, since the system shard may be the one that
is lost. The first version accepted the command if no store reported a leader at that instant.
`TestForceRecoverRestartsShardsFromOneStore` showed that it then also accepted it for a healthy
shard during an election, which can lose writes. The controller now watches the shard for
3 seconds, and refuses if a leader appears or a replica still follows one.
