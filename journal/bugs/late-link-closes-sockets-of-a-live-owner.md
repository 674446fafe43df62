# A late link closed every socket of a live owner

**Found by** a model, in a review of the fleet's runs, whose deploys closed 2, 100 and 774 sockets.

**Cause.** A gateway's only evidence of ownership arrived on the data link, which is what stalls. After 2 s it closed all sockets of that link, idle ones too, although no handoff had begun.
A lost connection also counted as a handoff, and from 1.2 s on each of its streams asked another host, and thus a store, for its room.

**Fix.** The controller [relays the host's confirmations](../relayed-confirmations.md). While those are fresh, the sockets have 10 s, and no stream asks elsewhere.

**Tests.** `TestStalledLinkToALiveOwnerClosesNoSocket` and the others in `internal/lab/sim/stalledlink_test.go`, `TestStalledLinksToLiveHostsCloseNoSocket` on real processes, and `TestConfirmedOwnerThatRefusesLinksCausesNoAttachElsewhere`.
