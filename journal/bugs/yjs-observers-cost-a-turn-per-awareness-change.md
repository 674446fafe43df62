# Each awareness change cost a turn per y-websocket client without a state

**Found by** an independent tester, a model, on real processes.

**Symptom.** With one presenter and 20 clients that had called `setLocalState(null)`, 100 cursor changes took 2,000 turns.

**Cause.** y-websocket repeats each state that it receives. A gateway discarded the repetitions only of a socket whose own client ID it knew.

**Fix.** After its handshake, a socket without an ID gets a relay with a `Repetition` pattern. The gateway discards an entry whose ID is that of a presence value of the document,
which the room would ignore too. The socket's first own state still reaches the room. The same run now takes no turn.
Comparing whole frames would miss a repetition that arrives after the next change. One `Discard` pattern can name only one presenter.

**Cost.** The gateway searches the room's presence values, from the newest, for each such entry. A repeated removal still takes a turn, and so does a repetition of several entries,
or of a state that the room forwards. A gateway of the previous release ignores the pattern.

**Tests.** `TestRepetitionByAClientWithoutAStateTakesNoTurn`, `TestClientIDInAnotherDocumentOfTheRoomIsNoRepetition`, `TestFrameWithTheAuthorOfAPresenceValueIsDiscarded`.
