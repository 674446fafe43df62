# Commits of 14 MB blocked other rooms for seconds

**Found by** an independent tester of stores, a model, on real processes. The whole cluster had three CPUs and one disk.

**Symptom.** 16 rooms repeated a turn that wrote 14 values of 1 MB. The longest wait of another room's editors was 2.7, 1.3, 2.9 and 0.9 s, and with 60 rooms 6.4 and 4.2 s.
Beside one such room it was 179 ms. It is no regression: 0.5.0 had 1.2, 2.4 and 2.6 s with 16 rooms. With 1 MB per turn the longest wait was 52 to 100 ms, and with 4 MB 110 ms.

**Cause.** A commit leaves the store's window after `admissionTimeout`, which is 200 ms, because its shard may have no quorum. If each commit takes longer, the store admits them faster than it finishes them.
The simulation shows this: a small commit waits 691 ms beside commits of 350 ms, and under 500 ms with a timeout of 2 s. The real processes were not traced.

**Fix.** None; the bug is open. A longer timeout would let a shard without a quorum hold the window for that long. One that grows with the commit's size was not tried.

**Test.** `TestVeryLargeCommitsDelayAnotherRoomByAboutOneCommit` is an expected failure.
