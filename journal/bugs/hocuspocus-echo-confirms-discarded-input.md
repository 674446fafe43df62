# The echo of a Close frame confirmed discarded input of a connection's only document

**Found by** a model tester, by reading.

**Symptom.** A document was refused with an edit, and reopened within a second. The client's Close frame was then echoed, although no handshake had repeated that edit.

**Cause.** Only a shared connection checked for lost input.

**Fix.** Every echo passes `echoClientClose`.

**Test.** `TestEchoDoesNotConfirmWhatTheOnlyDocumentHasDiscarded`.
