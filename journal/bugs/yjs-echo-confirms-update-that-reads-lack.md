# The Close echo confirmed a Yjs update that a read lacked

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A client sent an update without a state vector, closed, and got the echo. A `GET` through another gateway lacked the update.

**Cause.** Such an update joins the document in the close event, and the gateway echoed before that. An echo must follow every effect that it confirms.

**Fix.** The one in [yjs-onupdate-error.md](yjs-onupdate-error.md): the gateway holds the echo of such a socket until its close event has committed.

**Cost.** One commit before that echo.

**Tests.** `TestEchoWaitsForTheOutcomeOfADeferredFrame`.
