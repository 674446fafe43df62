# A partly received reply closed only after 2.6 s

**Found by.** A model's [search with two failing hosts](../independent-check.md#fc256ae-no-duplicate-or-dropped-frame-was-found), in the simulator. Its seed was not recorded.

**Symptom.** A socket got the first bytes of a large reply after 1.55 s, more after 2.08 s, and 1013 after 2.6 s.

**Cause.** The gateway counts the 2 s from the previous part of a frame. The checker counts from the request, if the frame never completes. The bytes never paused for 2 s in that run.

**Not fixed.** When 2 s have passed, the gateway cannot know whether a reply that is arriving will complete. Take two runs that are identical until then, and
whose host stops in only one. A gateway that closes the socket in time in that run also closes it in the other, where delivery never paused and the socket must stay open.

**Attempt.** Counting from the request, unless the client is the one that lags, takes one line in `appendBlobFragment`. The expected failure then passed, as did the gateway's other tests.
But a reply of 4 MiB that arrived steadily at 1 MiB/s closed its socket, both after a planned move and from an evicted host that still served it. The change was not kept.
A shorter limit on silence after the first 2 s would only narrow the case, and close such downloads under packet loss. That was not tried.

**Tests.** `TestPartlyReceivedReplyOfAFailingHostClosesWithinTheHandoffDeadline` is expected to fail. `TestReplyThatKeepsArrivingAfterAHandoffClosesNoSocket` fails with the attempt.
