# The wait before a room's close can turn it into `slow reader`

**Found by.** An independent tester of [the fix for a close that looks like a confirmation](room-close-looks-like-a-confirmation.md), a model, on real
processes. It is a regression of that fix.

**Symptom.** A room broadcasts 12 MB/s and closes a fast plain client, which keeps sending, with 4001. The client gets `1013 slow reader` instead, so
it would reconnect. That happened in 13 of 13 runs, and in 0 of 5 before the fix.

**Cause.** While the gateway withholds the Close frame to wait for unread input, the socket stays in the broadcast log and falls behind.

**Fix.** Open, and not attempted yet. `queueRoomClose` could queue a `unicast` with `leavesRoom` before the withheld frame. The fix that caused this
stays, because the earlier bug confirmed discarded messages.

**Test.** None yet.
