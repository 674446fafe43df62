# Restored memory passed an old disk as current

**Found by** a review ([restart-evidence.md](../restart-evidence.md)).

**How it showed.** Store C stops, and its disk and shared memory are saved in a snapshot. Its next process acknowledges writes with A, and meets neither B nor controller X.
C returns to the snapshot and reaches only B and X. Their tokens are valid, so B and C elect a leader without those writes. This was shown in process.

**Cause.** A proof assumes that memory never returns to an earlier content. X was asked only whether it had met another process of C.

**Fix.** X now also states the highest commit that any store has reported ([two-old-disks-lose-writes.md](two-old-disks-lose-writes.md)), so A's reports suffice.
A replica with proof does not start below that commit, and votes for no shorter log. Without the second rule, C started when A answered, and then elected B.

**If X is cut off too.** Let B and X also be cut off from A during those writes. B, X and the restored C then had the same state as if C had merely crashed while A was lost, and the shard resumed.
A proof now needs the tokens of a majority of the controllers. The later process of C needed such a majority too, so one of them has replaced its token. [The controllers' record](../controller-record.md#what-cannot-be-had)
has the case that remains, for which the failure model assumes that memory is never restored.

**Cost.** A restarted replica that is behind a known commit confirms no other disk until it has caught up.

**Tests.** `TestCommitThatAWitnessKnowsOverrulesRestoredMemory`, and `TestRestoredMemoryBesideACutOffWitnessLosesNoWrite`.
