# A secret that was renamed into place and then touched was not loaded

**Found by.** A model tester, on real processes, before any release had the bug.

**Symptom.** The secret in use ended with a line break, and the new one did not. After `mv new secret; touch secret`, the gateway kept the previous secret, and logged that the file may be truncated.

**Cause.** The watcher took each close by a writer for a write in place, and `touch` opens the file for writing.

**Fix.** A close does not count if the watcher has seen the open, and no modification since.

**Test.** `TestRenamedSecretNeedsNoLineBreakAfterATouch`.
