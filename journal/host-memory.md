# A host's memory limit

**Problem.** The monitor killed a host at `--max-memory-bytes`, but neither the collector nor the cache knew that limit. The heap
may double between collections, so a 2 GiB cache needs more than the 3,840 MiB that a 4 GiB cgroup allows.

The workload opens 250 Yjs documents of 7 MiB on one host, keeps them active, and reads each twice. One run each.

| Build | Result |
|---|---|
| Before | Killed at 103 documents; four healthy rooms became suspects |
| The collector's limit is 7/8 of the host's, the cache's default a third, and that of unread frames a quarter | The run finished, with a peak of 3,139 MiB |

The changes were not measured separately. The collector's limit alone would leave a host of 2 GiB with a cache limit that it cannot reach.
With half of the memory for the cache, a full one would keep the heap at the collector's limit, which the controller takes for a memory overload.

Memory that an instance does not declare with `SetMemorySize` still causes no eviction from the cache.
