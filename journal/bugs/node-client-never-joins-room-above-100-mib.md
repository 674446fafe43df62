# The TypeScript client on Node never joined a room above 100 MiB

**Found by.** An independent tester of the clients, a model, on real processes.

**Symptom.** With the package `ws`, each connection failed with `Max payload size exceeded`, and the client reconnected without end.

**Cause.** That package's default limits on a message are below what a room may send.

**Fix.** The client turns them off in the constructor's third argument, which browsers ignore.

**Cost.** None.

**Test.** sdk/js/test/large-message.test.js.
