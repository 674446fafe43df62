# A truncated or missing table was not treated as corrupt

**Found by** an independent tester of storage, a model, on real processes. The missing table was a lead, which a test confirmed.

**Symptom.** A table was truncated while its store ran. The store kept leading, its damaged replicas could install no snapshot, and a third of the rooms stayed unavailable.

**Cause.** A read beyond the new end returned a plain `EOF`, which was not classified as corruption. The scrub also ignored every missing table, because a compaction may have deleted it.

**Fix.** A short read of a table is corruption. So is a missing table that the database still lists after the scrub has failed to open it.

**Tests.** `TestLoadFromATruncatedTableReportsCorruption` and `TestScrubFindsAMissingTable`.
