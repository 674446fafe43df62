# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed.
Entries describe the code at the time of writing, and name builds by commit. The [changelog](../CHANGELOG.md) maps releases to commits,
and the [manual](../docs/README.md) describes today's product.

[bugs/](bugs/) has one report per bug, named after its symptom: its cause, its fix and its tests.

## The runtime

- [One injected event loop for every role](event-loop.md)
- [An own event loop and an I/O-free WebSocket codec](gateway-event-loop.md)
- [Only durable effects reach the log](durable-effects.md)
- [Children share their root's key space and turn](child-objects.md)
- [Sockets are stored state](hibernatable-sockets.md)
- [The key cache and the storage limit](key-cache.md)
- [Running turns on all cores](turn-scheduler.md)
- [Splitting the host's room](room-parts.md)
- [Messages between rooms](room-messages.md)
- [Copying and restoring rooms](room-copies.md)
- [Failed migrations](failed-migrations.md)
- [A turn for each migration](migration-turns.md)
- [Migrating in steps, and reverting a schema](schema-changes.md)
- [Counting mechanisms and time constants](mechanism-count.md)

## Moves and deploys

- [Planned moves](planned-moves.md)
- [Moving a room with its instances](ready-instances.md)
- [Awake moves, and when a machine counts as saturated](saturation.md)
- [From when the handoff deadline runs](handoff-deadline.md)
- [Telling a late link from a lost owner](relayed-confirmations.md)
- [Drain pacing](drain-pacing.md)
- [Tasks that stream, and outlast a deploy](tasks-in-deploys.md)
- [Moving a socket between gateways](socket-transfers.md)
- [Replaying what a lost connection missed](socket-replays.md)
- [Keeping unacknowledged output in the store](outbox-spill.md)
- [Closing a plain socket only once in an upgrade](listener-handover.md)
- [Placement during a deploy](deploy-placement.md)
- [Bounding the links between gateways and hosts](host-windows.md)
- [Balancing CPU and memory without oscillation](load-shedding.md)
- [Large replies that survive their host](large-replies.md)
- [Rollouts](rollouts.md)
- [Rollouts on Kubernetes](kubernetes-rollouts.md)
- [Writing only what every member reads](format-versions.md)
- [Ending support for old releases](old-releases.md)

## Flow control and overload

- [One flow control](flow-control.md)
- [Scheduling a room's gateways by turn time](turn-queue.md)
- [Sharing a store between large and small commits](large-commits.md)
- [Admitting work at the bottleneck](admission.md)
- [Fan-out from a shared log, and backpressure before the read](gateway-fanout.md)
- [permessage-deflate from shared segments](compression.md)
- [Backpressure when a room outruns its readers](flood-backpressure.md)
- [Pacing a busy room's writes](write-pacing.md)
- [Pacing a large room at its host](host-pacing.md)
- [What a slow gateway gives up](slow-gateways.md)
- [Starved gateways in the full fleet](fleet-starved-gateways.md)
- [Half the packets for a starved gateway](gateway-packets.md)
- [Mirrored links](link-mirrors.md)
- [The gateways in the third fleet run](fleet-third-run-gateways.md)
- [The deploy's closes in the fourth fleet run](fleet-fourth-run-deploy.md)
- [Late closes and lost output in the fourth fleet run](fleet-late-closes.md)
- [Closes, evictions and recovery in the fifth fleet run](fleet-fifth-run.md)
- [How long a cursor waits for a packet](presence-delay.md)
- [Presence in a crowd](presence-budget.md)
- [Presence of sockets that change gateways](presence-continuity.md)
- [Waking every room at once](mass-wakes.md)
- [Overload](overload.md)
- [Recovering from an overload of the hosts](overload-recovery.md)
- [A cluster that is short of CPU everywhere](cpu-shortage.md)
- [Waits that no clock counted](unread-input.md)
- [A takeover on starved cores](starved-takeover.md)
- [The windows' minimum in an overload](overload-windows.md)
- [A host's memory limit](host-memory.md)

## Failures

- [Evicting hosts in half a second without evicting the fleet](failure-detection.md)
- [Replacing a stalling host as fast as a dead one](stalled-hosts.md)
- [Moving work away from degraded machines](degraded-machines.md)
- [When a standby controller takes over](controller-takeover.md)
- [Partial partitions: relay or move](relaying.md)
- [Recovering from the loss of a zone](zone-failure.md)
- [A margin for takeovers](takeover-margin.md)
- [Recovering from a zone's cut on saturated machines](zone-heal.md)
- [The zone's cut and heal, and the CPU time, on the full fleet](fleet-recovery.md)
- [Rejoining at the cluster's capacity](join-capacity.md)
- [Takeovers and evictions on the full fleet](fleet-takeovers.md)
- [Packets of a takeover, and hosts and stores in the third full-fleet run](takeover-packets.md)
- [A starved store won the elections of the fourth full-fleet run](starved-store-elections.md)
- [Rooms that crash or hang hosts](crash-loops.md)
- [Log pipes, signals and descriptor limits](process-environment.md)

## Storage and replication

- [Room state: memory, checkpoints and Pebble](room-state.md)
- [Raft without ticks, over one log](raft-without-ticks.md)
- [Store: finding leaders, batching and pacing](store-scheduling.md)
- [When a store is ready](store-readiness.md)
- [Does one slow disk delay commits?](slow-disk.md)
- [Deleting from a full disk](full-disk.md)
- [Recovering a replica whose disk may be old](replica-recovery.md)
- [A forced recovery that only its command advances](forced-recovery.md)
- [Epochs and task IDs that exceed a lost history](epochs.md)
- [Proving that a restarted disk is current](restart-evidence.md)
- [One proof that a disk is current, and a search over its model](restart-model.md)
- [The controllers' durable record](controller-record.md)
- [Empty rooms, and administration at scale](empty-rooms.md)
- [An index of changed rooms, for a feed and for continuous backups](changed-rooms.md)
- [Erasing a room from every file](erasure.md)
- [Backing up and restoring a live cluster](backups.md)
- [Backups in object storage](bucket-backups.md)

## Clients, security and commands

- [The clients and the dev page](clients.md)
- [What other protocols' clients need from a gateway](third-party-protocols.md)
- [Yjs documents](yjs.md)
- [Rooms in TypeScript](typescript-rooms.md)
- [Timers of scripts](script-timers.md)
- [Ordering Yjs markers without clocks](marker-order.md)
- [Concurrent edits on the whiteboard page](whiteboard-text.md)
- [The cost of a whiteboard edit and join](whiteboard-encoding.md)
- [Client TLS, and memory under bad clients](client-tls.md)
- [Client tokens](client-tokens.md)
- [Three defaults of a gateway](safe-defaults.md)
- [Several Hocuspocus documents on one connection](shared-connections.md)
- [What opens a Hocuspocus document](hocuspocus-handshakes.md)
- [Rotation without closes, and rebalancing gateways](rotation.md)
- [The command line, the launcher and the multi-process tests](command-line.md)

## Cost and speed

- [Throughput of small rooms on four cores](throughput.md)
- [Waiting once instead of at every hop](batching.md)
- [The cost of an edit at ordinary load](wake-ups.md)
- [One adaptive period per event loop](loop-period.md)
- [Input that skips the period](prompt-input.md)
- [What a store costs per edit](store-cost.md)
- [Cheaper commits: one leader, a deferred follower and fewer links](cheaper-commits.md)
- [Allocation, huge pages, PGO and GC headroom](allocation.md)
- [Where the CPU time of `mesh` goes](mesh-profile.md)
- [Fewer packets in a large fleet](fleet-packets.md)
- [Timing each feature](feature-timing.md)
- [What do the fixes after 0.4.0 cost?](cost-of-correctness-fixes.md)

## Measurements

- [The load generator](load-generator.md)
- [Comparing roomd with its peers](peer-comparison.md)
- [Runs on real machines](fleet.md)
- [The full fleet after the work on slow machines](fleet-deploy.md)
- [Fleet figures of 0.2.0](fleet-0.2.0.md)
- [Baseline: v0.1.0](baseline.md)
- [Earlier figures and single runs](earlier-figures.md)
- [Measuring the release](release-figures.md)

## Testing

- [The test suite](test-suite.md)
- [Bounding what an expected failure accepts](bounded-expected-failures.md)
- [Whole-cluster simulation](simulation.md)
- [Faults on real processes](chaos.md)
- [One incremental checker for benchmarks, files and the simulator](history-checker.md)
- [Telling a client's outage from a broken promise](client-outages.md)
- [Verifying the object model from outside](object-model-probe.md)
- [Executions that break a plausible design, and their tests](counterexample-tests.md)
- [Do the regression tests fail on the release?](regression-tests.md)
- [Independent check](independent-check.md)
