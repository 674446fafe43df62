# A room's close could look like a confirmation

## Who found it

An independent tester, a model, suspected the first case in the area core. A review of every close code and status found the others. Each was shown with scripted hosts.

## How it showed

- A client sent messages and closed with 1000. The room closed the socket with 1000 first and discarded the rest, and the client took that for the echo.
- A room's own 1012 claimed that all messages had committed.
- An application's reason for 1011 that began with `frame 7:` named a message that had not failed.
- A frame was handled without effect, and its socket's close was to end the stream. After a crash the frame ran again and failed. An ending stream gets no output, so the client got the echo.

## Cause

Some statuses tell a client what the store has. The gateway passed on a room's status without checking whether it was one of them, and took the end of a stream for the commit of its replayed frames.

## Fix

`internal/gateway/socket_roomclose.go` replaces a room's 1012, or a code equal to the client's, with 1013 if any input is uncommitted. It also looks for the client's Close frame in the undecoded backlog.
An application's `frame N:` gets a prefix. A close that follows a replayed frame of its socket no longer ends the stream.

That left every Close frame of a client that arrived after the room's close had been queued, which behind a slow reader's output can be seconds,
and one that backpressure had left unread. `internal/gateway/socket_closewatch.go` now scans the discarded input until the room's Close frame is written, and replaces its code then.
If a plain socket's current input has met backpressure, the frame also waits until the client has been silent for 0.4 s after a complete frame, for at most 1 s.
The pause alone was not enough: a socket under backpressure is read between its pauses, and a tester still got the false echo for 6% of such sockets.
A busy gateway has unread input without backpressure too, so any other plain socket with uncommitted input waits for 50 to 100 ms of silence.
Waiting for the answer to a ping was wrong: a client on coder/websocket could not write its pong behind a slow upload, and never read the close code.

## Why the code cannot confirm

The two Close frames can still cross in the network, or in a buffer between the two programs. No gateway can exclude that and keep three documented rules:

1. `Socket.Close(code, reason)` and `Delete` close a client with that code.
2. Messages that have not run by then are discarded, and `OnClose` is the socket's last event.
3. A client that gets the code of its own Close frame may conclude that its messages have committed.

By rule 1, the gateway writes Close(C) at some time T to a client that sends no Close frame. Take a second run, identical until T, in which the client sends a message and Close(C)
just before that frame reaches it. Both arrive after T, so the gateway has written the same bytes. By RFC 6455, section 7.1.5, the client's close code is that of the first Close frame that it receives,
so it is C whatever follows, even a reset. By rule 2 the message is discarded, against rule 3. A ping only moves T, because the client can close after its pong.

Each way out breaks a program that follows the manual:

| Change | Breaks |
|---|---|
| A room's close always becomes 1013 | Rule 1. Clients reconnect to an object that was deleted, or that expelled them. |
| Rooms and clients get disjoint codes | Rule 1 or 3. Both may use 1000 and 3000 to 4999, which are all that a browser can send. |
| Messages run after the close | Rule 2, and the client has its code before they commit. |
| A marker in the reason, or in an earlier frame | Nothing if the client chooses the marker, but a client that follows rule 3 does not look at it. |

## A reserved reason

No room can send `roomd: committed`: `closure.encodePayload` prefixes it in every frame but an echo. A client that closes with that reason can therefore trust its echo.
The comparison follows the removal of invalid UTF-8, which had also let `fra\xffme 7:` pass as a frame number.

**A wrong guess.** The first version answered every Close frame with that reason and deleted the watch, assuming that an upgrade step would do. An independent tester, a model, ran clients
written from the manual of 0.5.0. One that compared the code was told that discarded edits were saved in 30 of 30 trials, and in none under 0.5.0. One that compared its own reason was never confirmed.
Replacing only an empty reason was rejected too, because a client can compare an empty one. The watch is back, and the echo is exact.

**The limit.** A client that compares only the code cannot tell a crossing close from the echo, as shown above. That is a limit of WebSocket's closing handshake, and the failure model states it.

## Cost

When both sides close with the same code at once, the client can get 1013 although its last message has committed. After a replay, a last socket's close can need one more commit.
A room's close of a plain socket under backpressure takes 0.4 to 1 s longer. With other uncommitted input, which includes a close in that socket's own `OnFrame`, it takes 0.1 to 1 s longer.

## Tests

`internal/gateway/socket_roomclose_test.go`, `internal/gateway/socket_closewatch_test.go`, `TestApplicationReasonIsNotTakenForAFrameNumber` and `TestEchoConfirmsNoHandledFrameThatFailsInItsReplay`.
The simulator's probe clients close with 1000 and the reserved reason, and check each echo against the room's record.
`TestRoomCloseThatCrossesTheClientsCloseConfirmsNothing` covers the crossing frames.
