# The backlogs of disconnected senders blocked and closed the other editors

**Found by.** Two independent testers, which were models, on real processes. The wait is older than the [fix for bursts](burst-of-one-socket-closes-other-editors.md).

**Symptom.** Three clients each sent 20,000 small frames of 1 ms and disconnected. The editors of their gateway waited 8 to 9 s for one edit.
With six senders of 40,000 frames, the editors closed with 1013, and again after each reconnect, for about 55 s.

**Cause.** A disconnect decoded the socket's whole backlog. As events, small frames count several times their size, so they exceeded the room's input limit.
The gateway then read no socket of the room until those frames expired. After the [fix for half-closed clients](half-closed-socket-gets-no-echo.md),
the frames of a sender that left with a Close frame no longer expired ahead of the editors'.

**Fix.** The end of input is the backlog's last item. The backlog stays undecoded and charged to its socket, as if the client were connected.

| End of input | What follows |
|---|---|
| FIN behind a Close frame | The connection stays open, and gets the echo once the backlog has committed. |
| Any other FIN, or a reset | The socket outlives its connection and discards output. Its close event follows its last frame. What has not left the gateway 10 s after the loss expires. |

Exempting closed sockets' frames from the limit was rejected: a series of short connections could take the memory of the whole loop.

**Cost.** A disconnected socket counts against the socket limits of its room and gateway while it has a backlog, for up to 10 s. Its backlog is also dropped if its room lacks an owner for 2 s.
If the backlog of a reset connection expires, `OnClose` has code 1006, even if a Close frame was among the dropped input.

**Tests.** `TestBacklogsOfDisconnectedSendersDoNotBlockAnEditor` and those of `internal/gateway/disconnect_test.go`.
