# `erase` succeeded without waiting for a running backup

**Found by.** A model tester, which restarted all stores while `erase` waited for a continuous backup.

**How it showed.** The command exited 0 without a word about the backup, whose segment still had the value.

**Cause.** The wait asks every store for its list of backups, and ignored a silent store, on the assumption that the erasure would fail for it anyway. But that later step retries. With all stores silent for one poll, the list was empty.

**Fix.** Only a poll that every store has answered counts. Others are repeated for `--timeout`, and then fail the command.

**Cost.** While a store is down, `erase` fails after twice `--timeout` instead of once.

**Test.** `TestErasureKeepsWaitingForABackupWhileNoStoreAnswers`.
