# A backup and the feed missed edits after all disks returned to a copy

**Found by.** A review.

**How it showed.** All stores restarted from a cold copy, and their logs then passed the saved positions. The backup and `changes` omitted the rooms written in between, without an error.

**Cause.** A position was a generation and an index, which the diverged log reused. A position must identify the entries before it.

**Fix.** The first entry of each leadership has a mark with a pseudorandom ID. Checkpoints store the marks for as long as the change index. A position names its mark and the number of entries since, and expires if the log disagrees.

The Raft term would not do: two restarts from the same copy reach the same term.

**Cost.** One short command per leadership, and about 8 bytes per shard in a cursor. The mark is a read, which earlier releases apply without an effect, so it needs no format. Their positions have no mark, and are checked as before.

**Tests.** `TestPositionExpiresIfAllDisksReturnToACopy`.
