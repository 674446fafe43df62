# The second document that closed with 1013 did not get its 3 s

**Found by** a model tester, on real processes.

**Symptom.** Two documents closed 2.8 s apart, and the whole connection closed 0.2 s after the second.

**Cause.** The connection had one timer.

**Fix.** Each provider has its own.

**Test.** `TestEachClosedDocumentHasItsOwnTimeForAHandshake`.
