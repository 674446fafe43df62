# A forced recovery that only its command advances

## The problem

Up to 0.5.0, `force-recover` sent one order, and the store completed it whatever became of the command. Two expected-failure tests showed what that cost:

- The store was paused after it had accepted the order. The command timed out, the operator started the two current stores, and the resumed store erased their writes.
- Two excluded replicas, a host and a gateway were cut off together, and kept acknowledging writes that the recovery then lost.

The bug reports called both impossible to fix. Each proof assumed a choice of ours: that the recovery is one message, and that it waits only for controllers.

Because an order's outcome was unknown, controllers also remembered every *attempt*, voters stopped until all members had disproved it, and the outcome
travelled in reports and heartbeats. That mechanism had three bugs of its own (`bugs/failed-force-recover-blocks-*`, `bugs/failed-generation-masks-*`).

## Options

These were reasoned, not measured.

| Option | Verdict |
|---|---|
| A shorter deadline on the one order | A pause after the check passes any deadline |
| Prepare and commit, with voters that wait from the prepare on, and `--abort` to release them | Keeps the tracking of attempts. A failed command stops the shard until its source answers, and an abort can race a commit |
| Leases from the controllers to replicas or gateways | Edits must continue without a controller |
| **Prepare, decide, commit. The decision is final, and excludes all replicas, also the source** | Chosen |

A prepare tells nobody, so it has no outcome to pass on. A decision is the record that a completed recovery already had, only earlier, so a replica never has to ask whether it completed.
That deleted the attempts, their two message fields, the order's deadline and the client's "unknown outcome".

The prepare tests what could fail later: it writes the fenced tables, and pings every controller and gateway. A full disk or a forgotten `--stopped-controllers` therefore stops no replica.

Every acknowledgment passes a gateway. A gateway that has the decision ends the shard's streams, and sends the decision on each link before later events. The host sends it to each store
before later commands, and an excluded replica stops on reading it. So it suffices to reach the gateways, and they confirm before the commit: there is never a moment with two histories that acknowledge.

**Cost.** Three requests per shard instead of one. A silent gateway needs the operator's word. A command that fails between its decision and its commit leaves the shard stopped until it is repeated, even if the other stores return.

**Not built.** An excluded replica with later commits could keep its data until the operator empties it. The shard would then stay at one replica without anyone asking for that, after the operator has accepted the loss.

## What was wrong at first

- The first plan held the store's queue of checkpoints from the prepare to the commit. With 64 concurrent shards, a killed command would have blocked checkpoints for 64 leases. The old replica now stays in place
  while its successor is staged, so checkpoints continue and keep its log.
- A controller sent a restarted store its attestation before the recoveries, because the store's report precedes the heartbeat that names its cluster. A new test of that order found it.
- The gateways to ask were first those of the view. With five stores, a partition can leave the system shard on the controllers' side, which then evicts the very gateway that matters. Evicted gateways now count.

## Which gateways to ask

An independent tester (a model) then got 314 to 480 writes acknowledged after the command, and lost, in each of three ways. Each time, the first design had guessed that a node was harmless.

| Wrong guess | How it failed | Now |
|---|---|---|
| The controller's view lists every gateway | After a restart of all reachable nodes, that view came from a store's identity file, which was saved only when stores or shards changed | Stores save a view that changes the gateways' IDs. Controllers record those IDs with the view's version, and take the latest among their records |
| A refused connection proves an exit | A gateway may advertise `0.0.0.0`, which led the controller to its own machine | A refusal counts for nothing |
| A line in the upgrade notes covers old hosts | A host of 0.5.0 ignores the gateway's notice, and every upgrade passes that state | The prepare fails for one that heartbeats. A gateway that has confirmed a decision accepts no message from any. No further gateway is admitted while a silent one is listed |

The record of an evicted gateway also expired after 15 minutes. It now lasts until its ID rejoins or the operator decommissions it.
We also suspected gateways that have a view and were never admitted, but those serve no client.

These options were reasoned, not measured.

| Option | Verdict |
|---|---|
| Count a refusal only from a specific address | A firewall or a reassigned address refuses too. Asking the operator costs one flag, and deleted the probe |
| Only the stores save the gateways | The surviving store is often the one that was down when a gateway joined |
| Only the controllers do | Their disks may be empty, which needs no repair otherwise |
| Controllers record every gateway that they have met, and merge the sets | A controller that missed a departure would list that gateway forever. The view's version orders the lists without tombstones |
| A gateway refuses to confirm while it has a link to an old host | It can get that link after it has confirmed |
| A gateway refuses old hosts whenever it knows of a recovery | A cluster that had a recovery under 0.5.0 would lose all hosts during its upgrade |

**Cost.** A gateway that crashed, or stopped during the outage, must be listed. If crashed gateways never reuse their IDs, the view keeps a record of each until `decommission`.
Hosts can be rolled back to 0.5.0 after a recovery only once the gateways have restarted.

## What no design can do

**A node that is listed as stopped.** In one run, the listed gateway is stopped. In the other, it runs behind a partition with a host and two replicas. The command, the controllers and the chosen store receive the same messages in both, and must complete in the first,
because the command exists for nodes that never answer. The cut-off side receives the same messages as if the controllers and one store had crashed, and must then acknowledge edits. So in the second run it acknowledges writes that are lost.
Starting a gateway under the ID of an earlier one is such a declaration too.

**A gateway that no reachable disk lists.** If it joined while the reachable stores were down, and every controller's record of that is lost too, the reachable nodes have the same state as if it had never started.

**The last message.** Whichever message makes the store write, the command can be killed after sending it and before the write. The command therefore does not end by itself in that interval, and the store refuses a commit that it reads 3 s late.
By then all other replicas have stopped, so a late write discards nothing that was acknowledged after the decision.

## Checks on real processes

With 17 shards, the source was paused, the source was killed, the command was interrupted, or all controllers were restarted, within 120 ms of the first decision.
In four runs of each, no shard that the command had not printed had a leader 5 s after its end, and a repeated command recovered the rest. Without a fault, 513 shards took 29 s, mostly for the 3 s of watching per 64 shards.
