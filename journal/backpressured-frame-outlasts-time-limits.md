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

## Cost

If one round of the room's sockets exceeds the limit, such a sender closes with 1013 instead of waiting. The gateway cannot see what unread input is, so it may be only a cursor or a ping.
A frame that takes several reads counts from the last pause that it met. Frames behind a socket's own still have no deadline, which is how a fast sender is slowed.

## Test

`TestOnlyFrameOfASocketKeepsItsDeadlinesUnderBackpressure`.
