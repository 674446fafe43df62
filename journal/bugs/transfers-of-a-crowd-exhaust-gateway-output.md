# The transfer of a crowd stalled its room, and closed readers of other rooms

**Found by.** A model tester, on real processes.

**How it showed.** With 5,000 sockets that each had a cursor, a gateway's restart delayed an edit by 22 to 25 s. The new gateway counted 610 to 660 MiB of output, and closed 7 of 64 unrelated readers.

**Cause.** Each client carried a list of all values, which the new gateway kept for 10 s to 7 minutes, and counted as output.

**Fix.** A summary has a digest of the values that rest. The new gateway keeps only the differences, in a budget of their own. [The design](../presence-continuity.md) has the figures.

**Test.** `TestArrivalInACrowdGetsOnlyWhatHasChanged`, `TestForgedSummariesTakeNoMemoryFromOutput`.
