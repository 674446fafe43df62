# Different loads counted as reloads of one page

**Found by.** A review of [the fix for endless turns](endless-turn-that-loads-never-times-out.md), by a model. It was shown in a unit test only.

**Symptom.** A turn that looked up over 1,000 missing keys in descending order could time out on a slow store, which isolated its healthy room.

**Cause.** The clock identified a page by its first key. Each of those loads begins with the same next key, so their waits were charged to the turn.

**Fix.** A reload must also repeat the requested range and direction.

**Cost.** None.

**Test.** `TestDifferentLoadsThatReturnTheSameFirstKeyAreNoReloads`.
