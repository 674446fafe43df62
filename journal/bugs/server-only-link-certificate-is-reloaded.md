# A link certificate without client authentication was reloaded

**Found by.** An independent tester of upgrades and rotation, a model, on real processes.

**Symptom.** Nodes accepted the renewal, and then no new link could open.

**Cause.** A reload must accept exactly the files that would work. It verified only server authentication.

**Fix.** `verifyChain` makes the checks of both ends of a handshake.

**Cost.** None.

**Test.** `TestCredentialsNeedBothUsages`.
