# The test suite

The end-to-end tests ran in sequence and took 493 s on shared cores, against Go's timeout of 600 s. Most of them wait.
With three at a time and the smaller alarm test below, they take 136 s on two cores. `go test ./...` then takes
350 s on two cores with an empty build cache, of which about 115 s pass before the first test starts.

| Symptom | Cause | Change |
|---|---|---|
| The test of 10,000 overdue alarms took 60 s, and 250 s under the race detector. | It was bound by CPU. It also passed with a rate limit 100 times higher, so it did not test the limiter. | 1,000 rooms at a tenth of the rate, which fails with that limit: 855 alarms/s against 220. CI also runs the larger size. |
| Under the race detector at a load average above 100, four tests saw handoff timeouts. | Probably starvation: all four passed repeatedly on two idle cores. | Packages with real clusters run apart from the simulator, with one end-to-end test per four cores. |
| The simulator's removed-safeguard test ran for over 7 minutes on two or three cores. | Without `replica-recovery`, three seeds were still delivering messages minutes after another had found the violation. A goroutine dump showed them. | The first violation cancels the other seeds. |

The first guess for the last row was the test log, to which each `os.Getenv` wrote a line: 193 MB in one run. Removing
that did not end the stall.

## The simulator's memory

`go test ./internal/lab/sim` reached 41 GB of RSS after 160 s on five cores. The live heap grew with each finished test.
Package `testing` removes a cleanup function by shortening a slice, whose array keeps the reference, and it retains each
parallel test until the binary exits. So `t.Cleanup(c.cluster.killMachines)` retained every world.
`registerCleanup` drops the reference, and `TestFinishedTestReleasesItsWorld` fails without that. The product does not leak
a closed node: with this change alone, the live heap at the end of the suite was 47 MB.

Each row is one run on a shared machine. The runs on four cores after the first were profiled, and the suite grew between rows.

| Version | Cores | Wall time | CPU time | Peak RSS |
|---|---|---|---|---|
| Before | 4 | stopped at 80 s | | 13.6 GB, rising |
| Worlds released | 4 | 217 s | 718 s | 4.5 GB |
| Fewer allocations, and the collector's settings | 4 | 121 s | 476 s | 3.4 GB |
| The same, with coverage and `GOMAXPROCS=32` | 4 | 223 s | 867 s | 12.4 GB |
| Final, with `GOGC=100` and no memory limit | 2 | 254 s | 498 s | 2.4 GB |
| Final | 2 | 204 s | 402 s | 2.8 GB |

## The simulator's CPU time

The profile was flat, apart from the allocator and the collector: the suite allocated 188 GB in 900 million objects.
These changes leave the digests of 16 seeds as they were. Only the collector's settings were timed alone, in the last two rows above.

| Cost before | Change |
|---|---|
| `container/heap` took 5% of the CPU time, and each step was an allocation. | A 4-ary heap of keys without pointers. |
| Each write and each read of a connection allocated a buffer: 37 GB. | A pool per network. A read buffer is still cleared after its handler returns. |
| `vfs.MemFS` extends a file in `WriteAt` one byte at a time: 2%, and 24 GB. | `extendingFS` appends once. |
| Links that were dialed before a test set `Network.Tap` to nil were still decoded and counted: up to 4%. | Their taps stop. |
| Collections at `GOGC=100`. | `GOGC=400`, with a soft limit of 2 GiB plus 320 MiB per core. |

## The simulator under the race detector

It took 1,073 s on 12 cores, and 34 GB. A seed costs about ten times its usual CPU time there. A world runs on one goroutine, so a larger
cluster gives the detector nothing new. `-race` and `-short` therefore skip clusters of more than ten stores, hosts and gateways, the mass wakes,
and one test with 9,000 rooms. All seeds still run, and the tests that run seeds share one limit of a seed per core.
With the limit on nodes alone, the other tests reach all but 67 of the 14,089 statements of the product that the whole suite reaches.
Half of the 67 are in the host's `pacing.go` and `presence.go`. With all skips it is about 110, measured across two commits.

Before the mass wakes were skipped, a run with `GOMAXPROCS=32` on four cores was stopped after 11 minutes, with 2,460 s of CPU time, a peak of 14.8 GB
and nine tests unfinished. Four of them were mass wakes. The final selection has not been timed as a whole. `make race-large` runs the skipped scenarios too. It is not part of CI.

## Two CPUs

Package `longtest` keeps the longest tests out of `go test ./...`; `make test` and CI run them. In one run each on two CPUs of a busy machine, the
simulator's tests fell from 850 s to 268 s. The end-to-end tests once reached the timeout of 600 s there, and three of them failed.

**The likely cause was other work on those CPUs.** Without it, as an unprivileged user, the end-to-end tests took 299 s alone, 296 s within `go test ./...`, and 427 s with the long tests.
The three tests failed again when three test processes and six busy loops shared the two CPUs. Sockets then reached the handoff deadline or the stall timeout, as they must.

With the tests of 0.6.0, the simulator took 549 s and the end-to-end tests 529 s, side by side on two otherwise unused CPUs, in one run. Both reached the timeout on three CPUs beside other work.
Five more end-to-end tests are therefore long, and the simulator runs 25 seeds instead of 100 unless long tests are enabled. CI runs what it did before.

| Symptom | Cause | Change |
|---|---|---|
| `TestCrashingFrameFailsOnlyItsSenderUntilTheRoomIsReleased` and `TestFaultyRoomHarmsOnlyItself` failed first. | Their faults occupy a CPU. A starved stack overflow outlasts the stall timeout, and the turn timeout does not count waits for a CPU. | With up to three CPUs, they run beside no other cluster of their package. |
| Those tests still ran beside others once a test had started a load generator. The case `memory` then ended two hosts: its starved host was drained or evicted before the leak reached the limit. | They took the number of CPUs from `GOMAXPROCS`, which an event loop raises. | They read it before the first test. |
| Beside eight busy loops, the case `hang` found its peer's socket closed. | That client did not read for over a minute, so it answered no ping. | It reads while it waits. |
| Two tests of the reactor failed without root. | A socket filter on a TCP socket needed a privilege. | `IP_MINTTL` drops the segments. |

The end-to-end tests still need their CPUs: they check limits in real time.
So does the JavaScript test "a paste of 20 MB survives a move", whose frame overlaps the move and so has the handoff deadline.
On two CPUs, its author was closed with 1013 in 3 of 16 runs beside three busy loops, and in none of 6 without them.

## The schedule of CI

`.ci/run` took 32 minutes on 32 cores, in seven serial stages. These are its jobs, each measured once on four to eight
shared CPUs. Most include the compilation of their tests.

| Job | CPU time | Wall time, if waits or one thread bound it |
|---|---|---|
| Unit tests | 570 s | |
| Simulator | 840 s | |
| End-to-end tests, five at a time | 540 s | 260 s |
| Unit tests under the race detector | about 3,200 s | over 550 s (store), 375 s (controller) |
| Simulator under the race detector | over 2,400 s; stopped after two thirds of its tests | |
| End-to-end tests under the race detector, three at a time | 1,310 s | 465 s |
| Browser tests | 280 s | 380 s |
| Kubernetes tests | 250 s | 210 s |
| Removed safeguards, on real processes | 280 s | 200 s |
| Removed safeguards, in the simulator | 200 s | |
| JavaScript tests | 160 s | 100 s |

The tests in real time need a fifth of the CPU time, and took most of the wall time. Four of those jobs passed together on
eight CPUs that were 90% busy, beside the simulator under `SCHED_IDLE`. So all jobs now start at once, and priorities replace the
stages: clusters first, then unit tests and linters, then the simulator. The run is then bound by its CPU time.

| Option | Result |
|---|---|
| Two fixed sets of CPUs, for clusters and for the rest | Not built. The clusters need about 3,000 s of CPU time, so half of their set would be idle. |
| Priorities, with one process per package | 13 minutes with empty caches, the last two of them on eight CPUs. 16,200 s of CPU time. The hypervisor took up to 25% of the CPUs. |
| `t.Parallel` in the slowest tests of the store, the controller and the gateway | The store still took 600 s under the race detector. Replaced by the next row. |
| A process per test, for those packages and the simulator under the race detector | In one process, the simulator used 13 to 20 of 30 free CPUs, and threads waited in `mmap`. With this, and the dependencies in the build cache, a clean clone took 9 min 47 s and 14,500 s of CPU time. The CPUs were 99% busy for most of it. |
| `TestBusyRoomDoesNotOverflowPacketQueue` under the race detector, beside the other jobs | It dropped 14% as many packets as it sent in one run, above its limit of 10%. Alone it dropped 0.4% in three runs, so it now runs last. |
| The linter's installation before the first test | It delayed every job by 45 s with empty caches. It is now part of the lint job. |
| `GOGC=400` for the simulator under the race detector | No gain: 58 s against 57 s for eight seeds. Over 60% of the time is in the detector's checks. |
| No instrumentation of Pebble, Raft and the compression libraries | The test binaries crashed at their start. |

Some tests of corrupt stores take 35 times as long under the race detector. That build tag also enables Pebble's invariants,
which record a stack trace for each table iterator.

On two CPUs, `go test ./...` took 12 minutes as an unprivileged user with an empty build cache. The other jobs were timed
separately on pairs of CPUs: 10 minutes for `race-packages`, 21 for `race-clusters` beside the idle jobs, and 16 for the remaining
cluster jobs. All passed. That suggests about 70 minutes for the whole run, which has not been timed.

All jobs together need more CPU time than two CPUs have in 90 minutes. With under four CPUs, CI therefore runs the simulator and the
packages of `ROLE_PACKAGES` only without the race detector. Their tests drive a role in virtual time, and the end-to-end
tests run the same code on real goroutines under the detector.

### Failures under the new schedule

| Symptom | Cause | Change |
|---|---|---|
| A gateway acknowledged a message after the test had sent it SIGSTOP. | The kernel hands the signal to one thread. The others run until that thread gets a CPU. | `PauseNode` and the JavaScript test wait for the state "stopped". |
| A backup contained a room that was pruned before the test killed the backup's source. | Probably the test killed another store, which an earlier status had named as the leader. The backup ended 2.4 s after the kill, which is the rest of its first snapshot at its rate. The first guess was a late SIGSTOP. Twelve runs on quiet CPUs reproduced neither. | The test finds the store by the backup's connections, and checks how much was written before the pause. |
| A mock store of package `backup` panicked on a `LeaderQuery`. | The client sends one when a reply is slow. The package ran at nice 10, at a load average over 100. | The mock ignores it. Small packages that use real sockets or processes run at normal priority; the times above precede that. |
| Under the race detector, a Yjs room exceeded its limit after a replacement. | A turn stops shrinking blocks after 1 s of real time, and the test expected it to finish. | The test runs under `synctest`, where computation takes no time. |
| None yet. | The child process of an expected failure had a fixed timeout of 5 minutes. The simulator can get almost no CPU time for that long. | The child gets the rest of its parent's `-timeout`. |

## Separate CPUs instead of priorities

Priorities did not protect the real-time tests. On a new machine with empty caches, whose hypervisor withheld a quarter of the CPU time, the load average reached 345 and seven of them failed.
The compilers of the cluster jobs ran at normal priority, beside the tests.

| Option | Verdict |
|---|---|
| A lane of four CPUs per cluster job | Not built. A cluster under the race detector needs many CPUs for a moment at its start, and few afterwards. |
| Real-time tests alone, and then everything else | Not built. `go test ./...` has both kinds, and CI must run that command. |
| **Compile first. Then real-time tests get three quarters of the CPUs, and other unit tests and the linters the rest. The race detector's virtual-time jobs run last, on all.** | Chosen. It costs wall time, since the real-time tests mostly wait. |

On 16 CPUs, beside other work on the machine, a run took 32 minutes, and none of the seven tests failed. One seeded test started late and ran for over five minutes, so such tests now start first.
Of the seven failures, only the [timeout of `erase`](bugs/erase-rewrites-the-whole-database.md) has been reproduced by starving it.

| Symptom in that run | Cause | Change |
|---|---|---|
| Two browser tests dragged beside their note. | A new cluster's epoch of 16 digits wrapped the page's header, and moved the board down. | The header shows the last digits. |
| `force-recover` in the Kubernetes test answered "needs no recovery". | The test waited for a status without a leader. By its timing, the surviving store had won an election between the two kills, and had not reported that yet. | The test repeats the command while it gives that answer. |
