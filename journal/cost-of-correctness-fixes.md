# What do the fixes after 697cb97 cost?

An idle socket costs about 6% more memory, and costly handlers have a higher p99. A loss of throughput appeared in one comparison of three.
Deploys and failures are within the variation between runs, apart from single slow runs. No cause was examined.

Each comparison ran two builds alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine whose hypervisor had other tenants.
Values are in the order of the runs. No run that finished closed a socket.

## Deploy

`bench/moves.sh deploy` ran alternately on an otherwise idle machine, with the `studio` load of 4,000 edits/s and no TLS.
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

In a fourth comparison the medians were about equal, at 7.55 and 7.36 ms. One run of f4db27a was much slower, although its virtual CPUs did not wait longer than usual.

| Build | Moves/s | p99 of edits that met a move (ms) | p99 before any move (ms) | Slowest delivery during the deploy (ms) |
|---|---|---|---|---|
| 697cb97 | 2,191, 2,205, 2,214 | 9.60, 7.55, 6.66 | 6.21, 4.10, 3.81 | 39, 54, 45 |
| f4db27a | 2,197, 2,186, 2,185 | 7.36, 17.92, 7.23 | 5.18, 4.54, 4.10 | 34, 175, 28 |

`bench/moves.sh costly-handlers` has no comparison. The measurement's timeout of 115 s was too short, and ended two runs of 697cb97 and all three of f4db27a before their reports.
The remaining run of 697cb97 finished just within it, with a p99 of 23.3 ms at 3,715 moves/s.

## Failures

These are the latencies of edits in `bench/moves.sh failures`, in ms.

| Failure | Slowest, 697cb97 | Slowest, 4578d53 | p99, 697cb97 | p99, 4578d53 |
|---|---|---|---|---|
| A host is killed | 532, 732, 510 | 681, 545, 520 | 451, 631, 434 | 582, 479, 434 |
| A host is stopped | 924, 895, 828 | 930, 924, 922 | 868, 827, 770 | 844, 844, 745 |
| A host and the active controller are stopped | 877, 1,029, 872 | 1,107, 909, 866 | 803, 844, 811 | 958, 836, 811 |
| A store is stopped | 401, 441, 443 | 418, 399, 436 | 328, 377, 373 | 352, 274, 340 |
| A store is killed | 61, 96, 72 | 51, 51, 46 | 26, 72, 50 | 17, 17, 29 |

## Throughput

At a fixed 35,000 edits/s of `small-rooms` on four server cores, 4578d53 was slower than 697cb97 in every run. A second comparison, with f4db27a, did not repeat that.
It used `roomd bench --workload small-rooms --rate 35000 --warmup 2s --duration 5s --server-cpus 0-3 --generator-cpus 4-15`.
The virtual CPUs waited longer for their host in the first two runs of 697cb97 and the first of f4db27a.

| Comparison | Build | p99 (ms) | Server cores |
|---|---|---|---|
| First | 697cb97 | 42, 48, 53 | 2.9, 3.1, 3.2 |
| | 4578d53 | 96, 82, 190 | 3.6, 3.5, 3.7 |
| Second | 697cb97 | 58, 120, 91 | 3.27, 3.42, 3.23 |
| | f4db27a | 118, 41, 45 | 3.65, 2.88, 3.08 |

The search of `bench/peers/run.sh -measurements small -duration 5s -systems roomd -rounds 1` found the same three rates for both builds. Its precision is 10%, so it can miss a smaller loss.
Both are below the [34,700 to 38,000 of aa4d36d](earlier-figures.md#throughput), which did not run here. Nor did the peers.

| Build | Highest edits/s within a p99 of 50 ms | p99 at 31,667 edits/s (ms) | p99 at 38,000 edits/s (ms) | Server cores at 38,000 edits/s |
|---|---|---|---|---|
| 697cb97 | 26,389, 31,667, 34,689 | 57, 48, 41 | 156, 56, 51 | 3.5, 3.3, 3.2 |
| f4db27a | 31,667, 26,389, 34,689 | 48, 55, 45 | 101, 71, 64 | 3.4, 3.4, 3.1 |

## Costly handlers

These are the p99 values of `bench/handlers.sh`, in ms. The last row is `all-cores.yaml` with 1 ms and 6,500 edits/s, pinned in the same way.
Its host used 7.02, 7.07 and 6.99 cores with 697cb97, and 7.06, 7.05 and 7.13 with f4db27a.

| Load | 697cb97 | Later build | Its commit |
|---|---|---|---|
| Handlers of 200 µs, with the host at 7.8 cores | 3,375, 721, 156 | 4,260, 3,375, 4,096; the last run ended with undelivered edits | 4578d53 |
| Other rooms, beside 5 ms handlers | 4.0, 3.2, 3.4 | 4.4, 20.2, 4.4 | 4578d53 |
| Those rooms alone | 2.6, 2.6, 3.0 | 3.9, 5.7, 2.5 | 4578d53 |
| Handlers of 1 ms | 14.2, 15.0, 14.5 | 15.4, 16.3, 19.5 | f4db27a |

## Memory per idle socket

This is the RSS growth per socket in KiB, with `roomd bench --rooms 3000 --rate 0 --duration 25s`. Release 697cb97 was already above the 2.2 KiB of aa4d36d.

| Build | Gateways | Hosts | Both | All servers |
|---|---|---|---|---|
| 697cb97 | 1.53, 1.54, 1.63 | 0.98, 1.03, 1.02 | 2.50, 2.57, 2.65 | 4.27, 4.48, 4.45 |
| f4db27a | 1.62, 1.63, 1.73 | 1.04, 1.09, 1.08 | 2.65, 2.72, 2.81 | 4.50, 4.60, 4.51 |

## The fixes after 0.5.0

These add the controllers' record, clock epochs, and the split of the root package. `bench/moves.sh deploy` ran alternately, as above. No run closed a socket or violated a promise.
The hypervisor disturbed the third run of each build, as the last column shows. CPU time is unchanged. The later build's p99 was higher in every pair, but so was that wait.

| Build | Moves/s | p99 of edits that met a move (ms) | CPU time of the run (s) | Time for which the virtual CPUs waited (s) |
|---|---|---|---|---|
| 0.5.0 | 2,189, 2,206, 2,072 | 6.21, 10.62, 99.33 | 900, 885, 828 | 1, 12, 177 |
| ad8fc06 | 2,199, 2,195, 2,064 | 7.68, 13.70, 190.46 | 887, 876, 843 | 7, 16, 241 |
