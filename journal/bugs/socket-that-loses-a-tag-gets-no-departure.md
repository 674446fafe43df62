# A socket that lost a relay's tag kept its peers' cursors

**Found by.** A model's review of the documented caveats.

**How it showed.** It got neither their later values nor their departures.

**Cause.** A departure is a broadcast to the value's tag.

**Fix.** The host follows the removal with turns that send that socket the departure of each value that it could see. Sending it the later broadcast was rejected, because that can disclose a later value.

It stays open for a removal during a handoff: those turns are not stored, and a new owner may not have the values yet. Deriving departures from values that arrive later would disclose them.
Closing the socket instead would close sockets in each deploy of an application that often changes tags. An exact fix needs requests from the gateway for one recipient.

A model tester showed two more cases without any fault. No fix of them was tried.

- The host lists the values at the removal's turn, but the gateway applies the removal only after its commit. A peer's first value in between reaches the socket, and has no departure.
  With the value 1 ms after the request, that happened in 21 of 40 rooms. The same requests from the gateway would fix it.
- If a socket's relay gets another tag, its next value replaces the one with the earlier tag. That tag's sockets get neither it nor the departure. Release 0.6.0 does the same.

A socket that regains the tag before those turns run gets none of their departures, not even that of a peer that has closed meanwhile. One run under load showed that, and no test does.

**Test.** `TestSocketThatLosesATagGetsTheDeparturesOfItsValues`. These are expected failures: `TestSocketThatLosesATagDuringAHandoffGetsItsDepartures`,
`TestSocketThatLosesATagGetsTheDepartureOfAFirstValueThatOvertakesTheRemoval` and `TestValueThatGetsAnotherTagHasADepartureForItsEarlierRecipients`.
