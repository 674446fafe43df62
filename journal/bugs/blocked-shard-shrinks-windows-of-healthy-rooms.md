# A blocked shard shrank the windows of healthy rooms

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** Eight clients retried uploads of 1 MB to shards without a quorum. Edits of 5 KB in a healthy shard waited 15 to 19 s.

**Cause.** A limit must slow those that hold its bytes. A stream's window shrank with the bytes of all shards on its link, to 4 KiB at 4 MiB.

**Fix.** It shrinks by no more than its own shard's bytes. The longest wait was then 0.125 s, in one run. Slow rooms still shrink the windows of their own shard.

**Cost.** A link reaches its 16 MiB sooner.

**Test.** `TestBytesOfABlockedShardDoNotShrinkTheWindowsOfOtherShards`.
