# An awareness state that closely followed a change of its socket's relay was lost

**Found by** a model tester, on real processes.

**Symptom.** A provider without a state set several within milliseconds, and its peers kept the first, in 22 to 51 of 300 trials. Once, later clients kept a state above 4 KiB that a small one had replaced.

**Cause.** A gateway gets a socket's new relay only after the turn that sets it. In the first case it took the second state for a repetition of the socket's own first.
In the second, by reading, it relayed the small state, which the room then lacked for clients with another framing.

**Fix.** A socket's own value makes no frame a repetition. When a large state ends a relay, the room asks the client for its state.

**Tests.** `TestFrameWithTheAuthorOfItsOwnSocketsValueIsNoRepetition`, `TestClientIsAskedForItsStateWhenALargeOneEndsItsRelay`.
