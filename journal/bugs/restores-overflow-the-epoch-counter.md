# Restores could overflow an epoch's counter

**Found by** a model, as a lead. It was shown in process.

**How it showed.** Each restore adds 1,000,000 to a counter of 32 bits. The 4,295th of one room carried into the prefix. Task IDs then fell, and a later forced recovery could issue the same prefix again.

**Cause.** The addition had no bound.

**Fix.** A restore refuses a room whose counter is above 4,000,000,000, before it changes anything. The room's backups can still be restored where it does not exist, up to a counter of 4,200,000,000.
That leaves over 90 million changes of owner. An interrupted restore can always be aborted, and the room deleted.

**Cost.** A room must move to another ID after 4,000 restores.

**Test.** `TestRestoreNeverCarriesTheEpochCounterIntoThePrefix`.

**Since 0.6.0.** The limit is gone, because a restore takes its epoch [from the clock](../epochs.md). `TestRoomCanBeRestoredMoreThan4000Times` replaces the test.
Below format 6, a restore still refuses a saved counter above 4,200,000,000. See `TestRestoreBelowFormat6NeverCarriesTheEpochCounterIntoThePrefix`.
