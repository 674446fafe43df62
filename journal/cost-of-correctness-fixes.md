# Do the fixes after 697cb97 slow a deploy?

By little, if at all. `bench/moves.sh deploy` ran alternately on an otherwise idle machine, with the `studio` load of 4,000 edits/s and no TLS.
Each build used its own servers and generator. No run closed a socket or violated a promise.

| Build | Moves/s | p99 of edits that met a move (ms) | p99 in unmoved rooms (ms) | Server cores |
|---|---|---|---|---|
| 697cb97 | 2,204, 2,229, 2,196 | 7.55, 6.72, 7.04 | 4.93, 4.42, 4.99 | 6.93, 6.54, 6.64 |
| acc2885 | 2,210, 2,205, 2,213 | 6.78, 6.78, 6.66 | 5.38, 4.54, 4.93 | 6.69, 6.54, 6.58 |

A later comparison by the same method also had no violation and no close in any run. The latency rose by about a sixth, and the ranges do not overlap.
The candidate's virtual CPUs waited longer for their host in two runs, which may account for a part of that.

| Build | p99 of edits that met a move (ms) | p99 of all deliveries (ms) | CPU time of the run (s) |
|---|---|---|---|
| 697cb97 | 6.98, 7.30, 6.59 | 6.40, 6.59, 6.14 | 932, 896, 875 |
| 0a30f5d | 7.42, 8.13, 8.13 | 6.78, 7.10, 7.17 | 926, 928, 937 |

A third comparison did not repeat that rise. The median p99 was 7% higher, within the range of 697cb97, and no run had a violation or a close.
The slowest delivery was slower in each run, for a cause that was not examined.

| Build | Moves/s | p99 of edits that met a move (ms) | Slowest delivery during the deploy (ms) | CPU time of the run (s) |
|---|---|---|---|---|
| 697cb97 | 2,192, 2,198, 2,203 | 7.36, 9.73, 7.04 | 28, 32, 23 | 937, 949, 901 |
| 738f7cb | 2,186, 2,202, 2,205 | 7.87, 8.13, 6.66 | 40, 38, 49 | 945, 928, 891 |
