# A repeated open kept the first open's relay

**Found by.** An independent tester of the application interface, a model, on real processes.

**How it showed.** A host crashed while a gateway fetched a snapshot, and the repeated `OnOpen` set no relay. The client's frames still became presence, and never reached `OnFrame`.

**Cause.** A repeated open is a new socket to the room, but the gateway reset only its tags.

**Fix.** `appendOpenEvent` also resets the relay and the mark of a deferred frame.

**Cost.** None.

**Test.** `TestRepeatedOpenDiscardsTheRelayOfTheFirst`.
