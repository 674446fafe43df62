# Large replies through several gateways close sockets when their host is evicted

**Status.** Fixed by [keeping the output in the store](../outbox-spill.md). The fix below was tried first, and rejected.

**Found by.** An independent tester of flow control, a model, on real processes. It remains from [an earlier bug](concurrent-responses-close-the-rooms-sockets.md).

**Symptom.** Four gateways sent 16 concurrent GETs with responses of 4 MiB to one room, whose hosts shared 200 Mbit/s. The room changed its owner during the transfer.
Editors then got `1013 lost output`, and requests `504 lost output`, in four of four runs. With one host, none of five runs lost output.

**Cause.** A trace of the same workload showed an eviction, not [a planned move](move-during-large-replies-loses-output.md). The transfer delays the owner's links, so the controller evicts it with `gateways wait for it much longer than for other hosts`.
Each link then has one or two responses in transit, which together exceed the outbox's 8 MiB. The owner has therefore trimmed the oldest ones before their acknowledgment.
The eviction closes the links, and the next owner has no copy. A crash of the host has the same effect.

**Attempt.** A prototype stopped the room's turns while a gateway had not acknowledged output that was under 1 s old and that, with all later output, amounted to 4 MiB.
The wait must cover all gateways, because a turn's output is unknown before it runs. All 16 requests then succeeded in four of four runs, but the editors waited behind them:
for 3.7 to 3.8 s in three runs, and in the fourth all four closed with `1013 overload`. A killed gateway delayed the others' edits by 1.2 s instead of 0.4 s, and `TestGatewayThatIsBehindDelaysOnlyItsOwnEvents` failed.

**Possible fixes.** The controller could move the rooms of a host whose links are only busy, instead of evicting it. That would not cover a crash.

**Test.** `TestLargeRepliesInTransitToSeveralGatewaysSurviveTheLossOfTheirHost`.
