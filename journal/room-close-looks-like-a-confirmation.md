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

`internal/gateway/roomclose.go` replaces a room's 1012, or a code equal to the client's, with 1013 if any input is uncommitted. It also looks for the client's Close frame in the undecoded backlog.
An application's `frame N:` gets a prefix. A close that follows a replayed frame of its socket no longer ends the stream.

One case cannot be decided by the code: the room's Close frame may leave before the gateway has read the client's. WebSocket has no field that marks an answer.
Replacing every room's 1000 with 1013 was rejected, because clients would then reconnect to an object that was deleted.
The echo has always repeated the client's reason, so the protocol page now says to compare that too.

## Cost

When both sides close with the same code at once, the client can get 1013 although its last message has committed. After a replay, a last socket's close can need one more commit.

## Tests

`TestRoomCloseConfirmsNoDiscardedFrame`, `TestApplicationReasonIsNotTakenForAFrameNumber`, `TestEchoConfirmsNoHandledFrameThatFailsInItsReplay` and `TestEchoRepeatsTheReasonOfTheClient` in `internal/gateway`.
`TestRoomCloseThatCrossesTheClientsCloseDiffersFromTheEcho` shows the open case as an expected failure.
