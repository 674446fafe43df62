# The backlogs of disconnected senders block the other editors

**Found by.** An independent tester, a model, on real processes. It is older than the [fix for bursts](burst-of-one-socket-closes-other-editors.md).

**Symptom.** Three clients each send 20,000 small frames of 1 ms and disconnect. The editors of their gateway wait 8 to 9 s for one edit. No socket closes.

**Cause.** A disconnect decodes the socket's whole backlog. As events, small frames count several times their size, so they exceed the room's input limit.
The gateway then reads no socket of the room until those frames expire, and no reordering reaches the editors' frames. This was read from the code, not measured.

**Still open.** No fix was attempted. Exempting closed sockets' frames from the limit would let a series of short connections take the memory of the whole loop.
A fix should keep a closed socket's backlog undecoded, and append its close event after the last frame.

**Test.** `TestBacklogsOfDisconnectedSendersDoNotBlockAnEditor` is expected to fail.
