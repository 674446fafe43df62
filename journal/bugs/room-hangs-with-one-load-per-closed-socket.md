# A scan made one load per deleted key

**Found by.** An independent tester of behavior under stress, a model, on real processes.

**Symptom.** After 20,000 visits to a partly cached room, one close made 20,001 sequential loads, and the room served nothing for up to 45 s.

**Cause.** The loads of a scan must be bounded by the bytes that it covers. A load stopped at the next range that the cache knew completely, and each
deleted key is such a range.

**Fix.** A load reads across those ranges, and the merge ignores the entries within them.

**Cost.** A load of a partly cached room can read up to one page that the cache already has.

**Test.** `TestDeletedKeysDoNotMultiplyTheLoadsOfAScan`. `TestPageOfAFullCacheRestoresNoKeyOfAnUncommittedRangeDeletion` guards the wider pages.
