# Busy sockets starved their room's HTTP requests

**Found by.** An independent tester of the input limits' fix, a model, on real processes. It was a regression of that fix, and was never released.

**Symptom.** Beside 20 busy sockets, 355 of 400 cheap requests got 504.

**Cause.** All HTTP clients together had the share of one socket, but each request has a deadline.

**Fix.** Requests may take as many entries of the queue as the other unsent events do.

**Cost.** An edit of a busy room can wait behind that many requests.

**Test.** `TestRequestsGetHalfOfARoundOfBusySockets`.
