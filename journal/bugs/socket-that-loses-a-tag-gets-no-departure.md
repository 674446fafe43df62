# A socket that lost a relay's tag kept its peers' cursors

**Found by.** A model's review of the documented caveats.

**How it showed.** It got neither their later values nor their departures.

**Cause.** A departure is a broadcast to the value's tag.

**Fix.** The host follows the removal with turns that send that socket the departure of each value that it could see. Sending it the later broadcast was rejected, because that can disclose a later value.

It stays open for a removal during a handoff: those turns are not stored, and a new owner may not have the values yet. Deriving departures from values that arrive later would disclose them.
Closing the socket instead would close sockets in each deploy of an application that often changes tags. An exact fix needs requests from the gateway for one recipient.

**Test.** `TestSocketThatLosesATagGetsTheDeparturesOfItsValues`. `TestSocketThatLosesATagDuringAHandoffGetsItsDepartures` is an expected failure.
