# A frame under backpressure outlasted both time limits

## Who found it

An independent tester (a model), in the area of known bugs.

## How it showed

While 450 sockets each uploaded 100 kB, a quiet socket sent one frame, and the room moved. The socket stayed open without an answer for up to 23.6 s.

## Cause

Backpressure in a room deferred the deadlines of every socket's input, and nothing checked a deadline for input that was still in the kernel.

## Fix

Only input behind an uncommitted frame of the same socket is deferred. A socket's first outstanding frame is accepted when it arrives, and the expiry scan also visits the paused sockets.
Reading such a frame at once was rejected, because thousands of sockets would then exceed the room's input limit.

A deferred frame counted its handoff deadline from the last answer to any socket, so it could still outlast a move. That deadline now starts when the frame
becomes its socket's oldest, whether it is in the queue or in the kernel.

## Cost

If one round of the room's sockets exceeds the limit, such a sender closes with 1013 instead of waiting. The gateway cannot see what unread input is, so it may be only a cursor or a ping.
A frame that takes several reads counts from the last pause that it met.
A fast sender that gets neither an answer nor output within 2 s of a move now closes too.

## Still open

Outside a handoff, a deferred frame can wait over 10 s while the room answers other sockets. Accepting it with the answer to its predecessor was tried. That closed 124 of the 125 sockets in
`TestFloodOnManyGatewaysMeetsBackpressureAndClosesNoSocket`, whose round takes 50 s. No order of service gives each of them an answer within 10 s, so a flood cannot both keep that limit and stay open.

## Test

`TestOnlyFrameOfASocketKeepsItsDeadlinesUnderBackpressure` and `TestDeferredFrameHasTheHandoffDeadlineOnceItIsItsSocketsOldest`.
`TestDeferredFrameHasTheStallTimeoutOnceItIsItsSocketsOldest` is expected to fail.
