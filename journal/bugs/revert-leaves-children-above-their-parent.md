# A revert left children with a higher schema than their parent

**Found by.** A model tester, by reading.

**How it showed.** After the abort of an interrupted migration from 0 to 2, with regular hosts of schema 1, the root had schema 0 and its children 1. The root's `RevertStep` was not told so.

**Cause.** Only the object with the cursor returned to the schema from which its migration had begun.

**Fix.** Its descendants return to that schema too.

**Tests.** `TestRevertOfAnInterruptedMigrationReturnsDescendantsToItsFirstSchema`.
