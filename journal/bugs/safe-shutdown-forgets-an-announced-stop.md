# `--safe-shutdown` forgot an announced stop

**Found by.** An independent tester of [the fix for silent peers](safe-shutdown-exits-when-peer-blips.md), a model, on real processes. It was a
regression of that fix.

**Symptom.** A store stopped cleanly, and the controllers were restarted. When the whole cluster then got SIGTERM, the controllers kept running. A
second signal ended them, and nothing was lost. Restarted stores waited likewise.

**Cause.** Only the processes that heard an announcement knew of it. A later one took that store for crashed.

**Fix.** Stores tell each other and the controllers of the last process of each absent store, and whether it announced its stop. Silence remains no consent:
a relayed announcement counts only if it is from the incarnation that the view lists, and no store knows of another process without one. A controller
also discards an announcement when it hears a later process that no view lists yet, which it did not before.

A flag in the view was rejected. It cannot be cleared while no controller is active, so it would survive a restart and a crash in that time.

**Cost.** Heartbeats between stores, and their reports, have a new trailing list, which is empty while all stores run. An announcement is forgotten if all
other stores are down at once. Nodes then wait for a second signal, as after a crash.

**Tests.** `TestRestartedNodesLearnOfAnAnnouncedStop`, `TestAnnouncedStopEndsWithALaterProcessOfTheStore`.
