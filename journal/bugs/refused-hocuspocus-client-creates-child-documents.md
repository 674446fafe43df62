# A refused Hocuspocus client created child documents

**Found by** an independent tester (a model), in the area of guards.

**Symptom.** A token without access got 4403 for each new name, and yet the root's `OnChildOpen` had created each document.

**Cause.** Hocuspocus needs a denial message, which a rollback would discard, so the document closed the socket and committed the turn. A refused open must change nothing.

**Fix.** `OnOpen` returns an internal error that carries the message. The runtime rolls back, and sends it in the transaction that reports the refusal.

**Cost.** None. Gateways get the same accept, frame and close as before.

**Tests.** `TestRefusedHocuspocusClientCreatesNoDocument`.
