# A crash right after a host's start ended a second host

**Found by.** A run of `go test ./...` on two CPUs, in which `TestHostAsFirstProcessOfAContainerReportsEvidenceAndDrains` failed. With six copies of
that test on two CPUs, a second host ended in 3 of 56 runs.

**Symptom.** A room crashed a host that had just joined. The controller evicted that host without isolating the room, which then crashed its next owner.
The evidence came 100 ms late or never.

**Cause.** A controller must wait for the evidence before it removes a host that has exited. It waited only for a monitor that had connected and had reported
the host's incarnation. But a host started its monitor last, and joined meanwhile, for as long as a process needs to run `main`. The monitor also learned
each incarnation only at its next sample, up to 50 ms later. The container was not the cause.

**Fix.** A host starts its monitor first, and waits until each controller has accepted or refused the monitor's link, or has been silent for 0.5 s.
A controller waits for any open link of a monitor with the host's ID, which is part of the handshake, or with its incarnation. Matching only the ID was tried first. An independent tester, a model, showed that it misses
the monitor of a `main` that chooses an ID per process. No message has changed.
In 90 runs under the same load, no second host ended. In 5 of them, and in 3 of the earlier 56, the sender reached the handoff deadline
while the two processes of the isolated room started.

**Cost.** A host's start takes a second run of `main`, and 0.5 s more while a controller is silent. If `main` blocks in the monitor, the host starts after
5 s plus twice the duration of its own `main`, and logs an error.

**Not covered.** As before, a controller does not wait for a monitor that is being restarted or is redialing, nor for longer than the host timeout.
A leaking room that leaves a starved host before that host reaches its memory limit can also [end a second host](../test-suite.md#two-cpus).

**Test.** `TestCrashRightAfterTheJoinEndsOneHostIfTheMonitorStartsSlowly` on real processes, `TestMonitorIsAwaitedBeforeItKnowsTheIncarnationOfItsHost`,
`TestMonitorWithAnotherIDIsAwaitedOnceItKnowsTheIncarnationOfItsHost`, and those of `internal/host/monitor/start_test.go`.
