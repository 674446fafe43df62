# The messages that waited for a restore were outside the host's budget

**Found by.** A model tester, on real processes.

**How it showed.** After a killed `restore`, 40 restored rooms sent 7 MiB each. A host with a cache of 64 MiB had a heap goal of 714 MiB, against 216 MiB if the same messages waited for a failing receiver.

**Cause.** They waited in a list of their own, and only channels leave messages in the store.

**Fix.** They enter their channels at once, and those offer nothing until the restore has ended. The heap goal was then 194 MiB.

**Tests.** `TestWithheldMessagesStayWithinTheHostsBudget`.
