# A rolling upgrade dropped a large Yjs update

**Found by** an independent tester, a model, that tested clients.

**Symptom.** A host of 697cb97 stopped while it stored a 40 MiB update. The upgraded next owner discarded the update, and its author stayed connected and was not told.

**Cause.** 697cb97 counts the frame as handled before it is stored, and relies on the next owner to ask the author again. Since c4e44fd the gateway resends
the frame, so that request was removed, also for uploads that 697cb97 began. A handled frame must be stored, or its socket must close with a retryable code.

**Fix.** Before the alarm or another upload discards an interrupted upload that has a socket ID instead of a digest, that socket closes with 1013.
A state vector would avoid the reconnection, but a client that only writes ignores it.

**Cost.** One reconnection of that author. No format or protocol changes.

**The echo.** An author that closed before that alarm got its code echoed, because the host of 697cb97 had told the gateway that the frame was committed. This entry called that unavoidable,
since the echo can precede any upgraded host. Another tester, a model, noted that gateways are upgraded before hosts. While the stored format is below 5, a gateway now sends 1013 instead of the echo,
or of 1012, to a socket that has sent a Yjs update above 1.33 MiB. That is the smallest frame whose estimated size can exceed the old host's 8 MiB.

**Cost of that.** No link tells a host of 697cb97 from a later one, so such a socket gets 1013 even if its update is stored, until ten minutes after the last node's upgrade. `POST` still confirms up to 8 MiB.
A gateway of 697cb97 echoes as it always did.

**Tests.** `TestInterruptedUploadOfEarlierReleaseClosesItsAuthor`, `TestEchoDoesNotConfirmAYjsUploadThatAnEarlierReleaseMayStore`.
`TestStoredYjsUploadGetsTheEchoBelowFormat5` shows the missing echo as an expected failure.

**Closed in 0.6.0.** A gateway refuses the links of a host of 0.4.0, so it no longer withholds the echo, and a document no longer closes the author. `TestInterruptedUploadOfEarlierReleaseIsDiscarded` covers the stored upload. `TestStoredYjsUploadGetsTheEchoBelowFormat5` passes.
