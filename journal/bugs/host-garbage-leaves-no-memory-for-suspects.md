# The host's garbage left no memory for suspects

**Found by.** An independent tester of [the memory check for child processes](exit-with-large-main-confirms-healthy-suspects.md), a model, on real processes.

**Symptom.** `main` loads 350 MB on hosts of 1 GiB, and each turn allocates 512 KiB of garbage. After one `kill -9`, the healthy suspects no longer answer.

**Cause.** Child processes get what the host leaves free, but the host's collector let its heap double regardless of them.

**Fix.** The pool reports the memory that its processes need, or that a waiting room needs. The host lowers its collector's limit by that much, but keeps it an eighth above its live heap.
A child's garbage may take half of the free memory, where it could take three quarters. A suspect with a larger live heap therefore collects continuously:
with 560 MiB on a host of 1 GiB, it answered 177 to 206 edits in 5 s instead of 384 to 400 (three and two runs).

**Cost.** A host or a child that is short of memory collects more often. The CPU time was not measured.
Several children can still exceed the memory together with their garbage. One is then killed and no room is blamed: 37 times in 30 s with a `main` of 110 MB on 512 MiB, and no socket closed.

**Test.** `TestHostFreesMemoryForAWaitingRoom`, `TestReservationLowersTheLimitButNotToTheLiveHeap`.
