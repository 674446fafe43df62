# A client's FIN discarded a room's withheld Close frame

**Found by.** A model's review of [the wait before a room's close](room-close-looks-like-a-confirmation.md). It was a regression of that fix.

**Symptom.** A room closed a plain client with 4001. If the client closed its sending direction during the gateway's wait of up to 1 s, the connection ended without a Close frame.
The client saw 1006, and would reconnect.

**Cause.** A connection is released before its handler learns of the end of input, so the gateway could no longer write the frame.

**Fix.** TCP, TLS and simulated connections call `env.InputEndHandler` first. All input has then been scanned, so the gateway ends the wait and writes the frame.

**Cost.** None.

**Second fix.** A FIN still discarded other queued output, so a client that half-closed behind a large reply got a part of it, and 1006.
A socket whose Close frame is queued now keeps its connection after a FIN, until that frame is written or the peer timeout passes.

**Tests.** `TestHalfClosedClientGetsAWithheldRoomClose`, `TestHalfClosedClientGetsALargeReplyThatPrecedesTheRoomsClose` and `TestWriteAtTheEndOfInputReachesAHalfClosedPeer`.
