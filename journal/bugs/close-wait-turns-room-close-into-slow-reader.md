# The wait before a room's close turned it into `slow reader`

**Found by.** An independent tester of [the fix for a close that looks like a confirmation](room-close-looks-like-a-confirmation.md), a model, on real
processes. It was a regression of that fix.

**Symptom.** A room broadcast 12 MB/s and closed a fast plain client, which kept sending, with 4001. The client got `1013 slow reader` instead, so
it would reconnect. That happened in 13 of 13 runs, and in 0 of 5 before that fix.

**Cause.** While the gateway withheld the Close frame to wait for unread input, the socket stayed in the broadcast log and fell behind.

**Fix.** The socket leaves the log when its writer reaches the Close frame, even if that frame must wait. A marker with `leavesRoom` would not have been enough:
it filters the later broadcasts, but they still count as queued. The end of a drain still replaces a withheld frame with 1013.

**Cost.** None.

**Tests.** `TestWithheldRoomCloseIsNotReplacedForLaterBroadcasts` and `TestEndOfADrainSendsACloseFrameInsteadOfAWithheldOne`.
