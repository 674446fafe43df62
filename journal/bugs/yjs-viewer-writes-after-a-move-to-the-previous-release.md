# A viewer could change a Yjs document during a rolling upgrade

**Found by** a model tester who reviewed the challenge for viewers, on real processes, before its release.

**Symptom.** A Hocuspocus viewer sent its state vector to a new host, and the room moved to a host of 0.6.0. Its next `SyncStep2` was stored with its edits.

**Cause.** The socket's attachment said that a challenge was outstanding. Release 0.6.0 challenges only editors, so it stores a `SyncStep2` that fails the challenge without a check of the access.

**Fix.** A viewer gets the challenge only from stored format 7 on.

**Test.** `TestViewerGetsNoChallengeBelowFormat7`.
