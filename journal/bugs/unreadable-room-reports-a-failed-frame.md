# An unreadable room reported a failed frame

**Found by.** A reviewer, a model, by reading. It needs a runtime record that the build cannot decode, which no release writes.

**How it showed.** The sender of a frame got 1011 with `frame N:`, which says that no later frame ran. But an owner that can read the room runs the later frames that the gateway resends.

**Cause.** The last resort of `handleFailure` must not write, so it cannot remove the socket's record, which is what discards later frames.

**Fix.** That close has the code 1013, an unknown outcome. If the later frames do run, a session still counts them without the failed one.

**Cost.** None.

**Test.** `TestFrameOfAnUnreadableRoomHasAnUnknownOutcome`.
