# CPU reservations undid a later `taskset`

**Found by.** A review.

**Symptom.** After `taskset -a -p` on a running host, its next costly turn restored the CPUs that it had started with. A grown cpuset was ignored too.

**Cause.** Reservations computed every thread's affinity from the one at the start.

**Fix.** They read the allowed CPUs from a thread that runs nothing, and that they never change. Comparing a thread's affinity with the one last set would miss a
`taskset` that removes exactly the reserved CPU. A change of the main thread alone, as by `taskset -p`, is found by that comparison and applied to all threads.

**Cost.** One sleeping thread per process, and six more system calls or so per reservation and release.

**Test.** `TestReservationsKeepALaterTaskset`.
