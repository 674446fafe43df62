# Stored edits counted as unsynced for a minute, and an invalid name got no error

**Found by** a review of the manual's caveats (a model), and shown by a model tester on real processes.

**Symptom.** After a deletion in two consecutive handshakes, `unsyncedChanges` stayed above 0 for 60 s. A provider with an empty name got no event.

**Cause.** Only a new handshake corrects the count, and the room allowed one per minute. The connection discarded the messages of an invalid name.

**Fix.** The interval doubles from 2 s to a minute, so the same case takes 2 s. A page that deletes in every handshake reconnects five more times in its first minute.
An invalid name of up to 2 KiB gets a close notice. A longer one does not fit the part of a message that the connection reads.

**Tests.** `TestRecountIntervalDoublesAndIsResetByAQuietPeriod`, `TestProviderWithAnInvalidNameGetsACloseNotice`.
