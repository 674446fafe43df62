# A Hocuspocus provider never saved after its predecessor's queued handshake

**Found by** a model tester's random replacements of providers with slow tokens, on real processes.

**Symptom.** A provider reported `synced`, and its count of unsynced changes never reached 0. In 0.6.0 its edits were stored.
Once the room deferred a page's updates until its `SyncStep2`, none was stored for as long as the connection lasted.

**Cause.** An earlier provider got its token while the connection was down, so its handshake was queued. It was destroyed after the reconnect and before the server's first message,
so its Close message overtook the queue. The queued handshake opened the document, and nothing received the room's state vector. The room sends that only once, because a provider counts one answer.

**Fix.** A provider that repeats its vector has 30 s for its first `SyncStep2`. Otherwise the connection closes with 1013, and the next handshake stores the edits.
A second vector from the room would be faster, but a provider that got both would answer twice, and the second acknowledgment would confirm a later edit.

**Test.** `TestRepeatedHandshakeWithoutAnAnswerMakesTheConnectionReconnect`.
