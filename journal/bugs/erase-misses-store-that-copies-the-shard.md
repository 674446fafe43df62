# `erase` missed a store that was copying the shard

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** `erase` exited 0 while a store refilled a new disk, and that store then had the deleted value in a table.

**Cause.** A store without a replica confirmed at once, and afterwards installed a snapshot from before the deletion. Confirmations from different moments do not show that all stores were ever clean together.

**Fix.** A store refuses while it receives the shard, and reports how many copies of it it has received. The command repeats its round until no store's count or incarnation has changed. The refusal alone would miss a copy that starts after the confirmation.

The command also succeeded beside files that a store had renamed as damaged. It now fails and names them. It does not delete them, since they may be the last copy of other rooms.

**Cost.** At least two rounds instead of one, and a trailing field in the reply. Stores of 697cb97 make neither check.

**Tests.** `TestErasureWaitsForAnIncomingSnapshot`, `TestErasureIsRepeatedForAStoreThatHasSinceReceivedACopy`, `TestEraseFailsWhileAStoreKeepsDamagedFiles`.
