# A rolling upgrade dropped a large Yjs update

**Found by** an independent tester, a model, that tested clients.

**Symptom.** A host of 697cb97 stopped while it stored a 40 MiB update. The upgraded next owner discarded the update, and its author stayed connected and was not told.

**Cause.** 697cb97 counts the frame as handled before it is stored, and relies on the next owner to ask the author again. Since c4e44fd the gateway resends
the frame, so that request was removed, also for uploads that 697cb97 began. A handled frame must be stored, or its socket must close with a retryable code.

**Fix.** Before the alarm or another upload discards an interrupted upload that has a socket ID instead of a digest, that socket closes with 1013.
A state vector would avoid the reconnection, but a client that only writes ignores it.

**Cost.** One reconnection of that author. No format or protocol changes.

**Still open.** An author that closes before that alarm gets its code echoed. The host of 697cb97 has told the gateway that the frame is committed, so the gateway echoes at once, without asking any host.
The echo can precede the old host's stop, when no upgraded code has seen the socket. Refusing in the next owner's close handler would therefore change nothing that a client sees.

**Tests.** `TestInterruptedUploadOfEarlierReleaseClosesItsAuthor`. `TestCloseDoesNotConfirmAnInterruptedUploadOfAnEarlierRelease` is an expected failure.
