# A refused store made backups and restores fail on a healthy cluster

**Found by.** A model tester, which started the stores of a replaced cluster beside new ones with the same IDs, and then restarted the controller.

**How it showed.** `backup`, `restore`, `erase`, `list` and `changes` timed out with "belongs to cluster", although every room served.

**Cause.** The status also lists processes that only ask to join, and those commands took the first node with a leader's ID.

**Fix.** Their shared client drops such stores when it adopts a status, so no lookup sees them.

**Test.** `TestRefusedProcessWithAStoresIDIsNeverContacted`.
