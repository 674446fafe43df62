# A partly received reply closed only after 2.6 s

**Found by.** A model's [search with two failing hosts](independent-check.md#fc256ae-no-duplicate-or-dropped-frame-was-found), in the simulator. Its seed was not recorded.

**Symptom.** A socket got the first bytes of a large reply after 1.55 s, more after 2.08 s, and 1013 after 2.6 s.

**Cause.** The gateway counts the 2 s from the previous part of a frame. The checker counts from the request, if the frame never completes. The bytes never paused for 2 s in that run.

**Not fixed.** When 2 s have passed, the gateway cannot know whether a reply that is arriving will complete. Counting from the request would close every healthy download
that overlaps a move and takes over 2 s, although sockets must stay open through a move. No change was tried.

**Test.** `TestPartlyReceivedReplyOfAFailingHostClosesWithinTheHandoffDeadline` is expected to fail.
