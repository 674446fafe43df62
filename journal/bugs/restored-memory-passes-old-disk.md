# Restored memory can pass an old disk as current

**Found by** a review ([restart-evidence.md](../restart-evidence.md)).

**How it showed.** Store C stops, and its disk and shared memory are saved in a snapshot. Its next process acknowledges writes with A, and meets neither B nor controller X.
C returns to the snapshot and reaches only B and X. Their tokens are valid, so B and C elect a leader without those writes. This was shown in process.

**Cause.** A proof assumes that memory never returns to an earlier content. X was asked only whether it had met another process of C.

**Fix.** X now also states the highest commit that any store has reported ([two-old-disks-lose-writes.md](two-old-disks-lose-writes.md)), so A's reports suffice.
A replica with proof does not start below that commit, and votes for no shorter log. Without the second rule, C started when A answered, and then elected B.

**What stays open.** Let B and X also be cut off from A during those writes, and the hosts that made them have stopped. B, X and the restored C then have the same state as if C had merely crashed while A was lost.
That shard must resume, and no reachable process has any evidence to the contrary. Only deleting the proof would close this case, and one crash beside a lost store would then stop its shards.
If one of those hosts still runs and reaches B, C or X, the shard [waits or stops](two-old-disks-lose-writes.md#fix).

**Cost.** A restarted replica that is behind a known commit confirms no other disk until it has caught up.

**Tests.** `TestCommitThatAWitnessKnowsOverrulesRestoredMemory`, and `TestRestoredMemoryBesideACutOffWitnessLosesNoWrite` as an expected failure.
