# A read of all rooms evicted live hosts

**Found by** runs on a fleet, and then by `TestReadOfAllRoomsEvictsNobody`, which failed in 2 of 20 seeds.

**Symptom.** Both hosts of the weakest machine were evicted at a heartbeat age of 550 ms. One seed also closed a socket.

**Cause.** The first burst of replies fills the queue of the machine's network interface. In all 20 seeds, its heartbeat age reached 500 to 700 ms.
The controller had recognized the surge, but exempted a host as stopped if half of the gateways heard nothing from it.
Silence is evidence of a stop only if it is longer than the load explains.

**Fix.** Until 1.15 s after most hosts last had twice their usual output, a host counts as stopped only above a heartbeat age of 900 ms.
Once its late heartbeat has arrived, the gateways get 250 ms to withdraw their reports. Requiring a whole surge, with delays on many machines,
still failed with seed 2, where those were reported too late. Smaller initial windows were not tried.

**Cost.** A host that freezes or loses power in that time is evicted after 0.95 s instead of 0.55 s. An exit is detected as fast as before.
A machine whose queue is longer than 900 ms is still evicted. The fleet's case was not run again.

**A second cause** showed with seed 20 after other changes of the schedule, and then in none of 60 seeds. A machine reported no queue for about 0.4 s between two bursts.
When its queue returned, only one other machine had 50 ms, so it no longer counted as part of the surge. A host now keeps that status across a gap of 1 s, while another
host's queue lasts. A real stall that begins in such a gap is not evicted before the surge has ended, unless the host has stopped or is degraded.

**Tests.** `TestSurgeExplainsOnlyABriefSilence`, `TestBacklogOutlastsABriefGapWhileAnotherHostHasOne`, and seeds 2, 6, 10 and 20 of `TestReadOfAllRoomsEvictsNobody`.
