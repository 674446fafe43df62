# The copy of a large send timed out an isolated room

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** An isolated room sent 510 MiB of ready parts. Its turn timed out in 4 of 6 runs, which also confirms a suspect.

**Cause.** The turn's reply carried all parts in one message, which package rpc copies several times, and that time counted as the turn's. The timeout must
count only the room's code.

**Fix.** The reply only describes the parts. The host then reads their data in chunks of 1 MiB, and the turn clock charges nothing meanwhile. The other rooms
of the process get their replies between two chunks.

**Cost.** One round trip per MiB of a large send.

**Test.** `TestCopyOfALargeSendIsNotChargedToItsTurn`.
