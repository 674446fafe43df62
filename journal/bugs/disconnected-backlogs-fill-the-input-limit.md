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

That was not enough for a series of new senders, one per 0.3 s with 30,000 frames of 1 ms, whether they disconnected or not. Backlogs kept the limit full, each newcomer's first read of 16 KiB exceeded it,
and the editor closed behind those reads. The last eighth of the limit is therefore reserved for sockets without a backlog, which are then read 1 KiB at a time.
The editor's longest wait on real processes is now 0.3 s. A reserve of a quarter was tried first. It closed a fast sender in a test with a small limit, probably because the input fell below the threshold of backpressure.

Exempting closed sockets' frames from the limit was rejected: a series of short connections could take the memory of the whole loop.

**Cost.** A disconnected socket counts against the socket limits of its token subject, room and gateway while it has a backlog, for up to 10 s. Its backlog is also dropped if its room lacks an owner for 2 s.
If the backlog of a reset connection expires, `OnClose` has code 1006, even if a Close frame was among the dropped input.

**Still open.** Enough fast senders in one room and gateway use up the reserve too, and an editor then waits behind their reads again. TLS needs fewer, because a record of 16 KiB is decrypted whole.
A calculation gave about 128 senders, and about eight with TLS. A simulated gateway with the default limits took more, in one run each with bursts of 10,000 frames of 1 ms:

| Bursts | Editor's longest wait without TLS | With TLS |
|---|---|---|
| 64, 10 ms apart | 0.14 s | 0.14 s |
| 128, 10 ms apart | 0.32 s | 6.3 s |
| 200, 10 ms apart | 3.4 s | 7.2 s |
| 400 at once | It closes with 1013, as with 350 | It stays open; its wait was not recorded |

**Tests.** `TestBacklogsOfDisconnectedSendersDoNotBlockAnEditor` and those of `internal/gateway/disconnect_test.go`.
`TestManyFastSendersNeitherDelayNorCloseAnEditor` shows the wait and the close as expected failures.
