# An unreadable room reported a failed frame

**Found by.** A reviewer, a model, by reading. It needs a runtime record that the build cannot decode, which no release writes.

**How it showed.** The sender of a frame got 1011 with `frame N:`, which says that no later frame ran. But an owner that can read the room runs the later frames that the gateway resends.

**Cause.** The last resort of `handleFailure` must not write, so it cannot remove the socket's record, which is what discards later frames.

**Fix.** That close has the code 1013, an unknown outcome. A session would still have counted the later frames without the failed one, so the host also revokes the stream, in the commit that consumes the frame.

**Cost.** The room's other sockets on that gateway close with 1013 too.

**Tests.** `TestFrameOfAnUnreadableRoomHasAnUnknownOutcome`, `TestNoOwnerRunsAFrameAfterAnUnrecordedFailure`.
