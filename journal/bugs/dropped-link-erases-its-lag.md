# Dropping a stalled link erased the evidence against its host

**Found by** a model, in a review of a fleet run. The 11 gateways that closed sockets after a late eviction had all replaced a link. No log said which rule had postponed that eviction.

**Cause.** A link's lag was kept with its connection, so a gateway that replaced the connection stopped reporting the host, and the controller's count of the stall restarted.

**Fix.** The start of the lag is kept per host, until a later link has a confirmation. The controller logs the rule that postpones or refuses a removal.

**The first fix was harmful.** With the lag reported for as long as it lasted, a stall of three machines for 1 s closed 363 sockets in ten seeds, against 14 without the fix. After a rebase, it was 523 against 16.
The last host to recover looked faulty, and was evicted 1.9 s into the stall, which closed sockets that [relayed confirmations](../relayed-confirmations.md) would have kept.
So from 1.5 s on, a lost link counts only while the controller does not confirm its host, or after 9.25 s. That closed 10. Applying the same limit to links that are not lost closed 10 too, so they are unchanged.

**Tests.** `TestHostStaysLaggingAcrossALostLinkUntilItConfirms`, `TestLostLinkIsNoEvidenceAgainstAConfirmedHostOnceATakeoverWouldBeLate` and `TestObstacleNamesTheRuleThatKeepsAHost`.
