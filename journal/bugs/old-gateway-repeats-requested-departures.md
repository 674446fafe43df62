# A gateway of an earlier release delivered two departures

**Found by.** An independent tester, a model, on real processes with mixed releases. The [requests for departures](presence-relayed-during-a-close-has-no-departure.md) had caused it.

**Symptom.** During an upgrade, clients of a gateway of 697cb97 got the departure of a socket's last but one value, and then that of its last.

**Cause.** A gateway with a newer value than the owner's requests a second departure. That was a broadcast, which only new gateways know to discard.

**Fix.** A departure that follows another of the same socket travels inside its notice, which earlier gateways ignore. The host finds the first one in its queue or its outbox,
or the request says that the gateway has discarded it. A requested departure without a predecessor remains a broadcast, so earlier gateways get that too.

**Cost.** A client of an earlier gateway can get the departure of an older value, as it did before.

**Tests.** `TestReplacementOfADepartureIsNoBroadcast`, `TestOnlyTheFirstDepartureOfASocketIsNoReplacement`, and for delivery `TestDepartureFollowsTheLastCursorThatIsRelayedDuringAClose`.
