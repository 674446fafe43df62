# Awareness that Hocuspocus had queued replaced its newer state

**Found by** an independent tester, a model, on real processes.

**Symptom.** A provider set its state before it connected, and again in `onOpen`. Later clients got the first state, and its close removed nothing, in 5 of 5 documents.

**Cause.** The provider sends its queue at the server's first message, so clock N follows clock N+1. Yjs orders states by their clocks. The room and the gateway kept the last message, and derived the departure from it.

**Fix.** The queue always precedes the provider's `SyncStep2`. Until that message, a Hocuspocus socket's awareness goes to the room, which keeps the newest entry in the attachment, and ignores a lower clock.
It makes the same comparison for the sockets whose states it forwards. Comparing clocks in the gateway would have needed the comparison in both places, and would not work with gateways of the previous release.

**Cost.** A turn and a commit for each awareness change during a Hocuspocus handshake. A socket that closes in its handshake is announced twice, which clients ignore.

**Tests.** `TestQueuedAwarenessDoesNotReplaceANewerState`, `TestAwarenessFromAHocuspocusHandshakeIsRelayedAfterIt`.
