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
