# Where the CPU time of `mesh` goes

## Problem

`mesh` costs 0.86 to 0.93 of 0.5.0's CPU time, and the goal is half. Two changes were left: halving the bookkeeping, and one log entry per store and flush.
Earlier profiles were of a tenth of the workload, without its deploy. **The goal is missed, and this profile shows that those changes cannot reach it.** No code changed.

## The profile

`perf record -a -g` took 277 samples per second and CPU, in one run of the whole workload on 32 virtual EPYC cores. An edit cost 3,330 µs. The hypervisor withheld about one core.

| Cores, in 8 s | Gateways | Hosts | Stores | Hosts' monitors | Controllers |
|---|---|---|---|---|---|
| Before the deploy | 6.8 | 5.4 | 3.2 | 0.6 | 0.3 |
| During it | 6.6 | 6.1 | 4.7 | 0.4 | 0.2 |

| Share of the role, before the deploy | Gateways | Hosts | Stores |
|---|---|---|---|
| All system calls of the runtime's loops and files | 55% | 40% | 43% |
| Of those: writes to clients | 37% | | |
| Writes to links | 1% | 19% | 14% |
| Log syncs | | | 11% |
| Go's scheduler, and its monitor thread | 2%, 3% | 6%, 5% | 4%, not recorded |
| Allocating, and marking | 3%, 4% | 5%, 1% | 6%, 3% |
| Turns, with the application | | 8% | |
| Raft's steps and Readies, with applying | | | 14% |
| Reading `/proc/stat` and the cgroup | 2% | 2% | Not recorded |

System calls are 47% of the three roles, and the scheduler, which follows wake-ups, about 7%. Half of 0.5.0's cost is 54 to 58% of today's.
**The goal would thus need all of roomd's own code to be free.** Only fewer packets and wake-ups can reach it, and [those cost latency](fleet-packets.md).

**Wrong guess: that the deploy is what the full workload adds.** It raises the hosts' time by 11%, and leaves the gateways'. The stores' rise is mostly a compaction of the preloaded state.

## Bounds for what is left

**Pairs** are two clusters at once on four CPUs of a shared machine, each with three gateways, three hosts and 330 edits/s of `mesh`.

| Hypothesis | Result |
|---|---|
| One log entry per store and flush | Stores are a fifth of the total. At the [measured bound](cheaper-commits.md#left-out) of 18 to 31% of their time, that is 4 to 6%, for a new stored format. Not built |
| Half of all allocation and marking | 3 to 4%, by the table above. Not built |
| Reading the CPU supply wakes the helper thread, and so costs more than its 2% | Without any reading, pairs cost 2,037, 2,073 and 1,882 µs per edit, against 2,054, 2,092 and 1,902. That 1% is the most that sharing the readings can save |
| A wake's first batch runs on the loop, instead of waking a worker | 2,480, 2,086 and 1,668 µs, against 2,461, 2,082 and 1,670. No gain |
| A host's monitor wakes its loop only when its evidence has changed | 11 ms of CPU time per second, against 10 before, in one run each. The poll's own wake-ups dominate |

`roomd bench` does not count the monitors. They add 3% to `mesh`, and about a hundredth of a core per host.
