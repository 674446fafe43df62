# A ping waited behind a socket's uncommitted frames

**Found by.** `TestDrainingGatewayFailsReadinessAndCommitsAcceptedFrames`, after the [event limit](burst-of-one-socket-closes-other-editors.md) was
added.

**Symptom.** With paused stores, a ping behind 20 edits got no pong.

**Cause.** A pong must not depend on the room. A ping was seen only when its socket's backlog was decoded, and the limit made a backlog begin after 10
frames instead of 258.

**Fix.** The gateway scans the frame headers of a backlog as it reads them, and answers its pings at once. Auto-responses and the pings of `roomd.v1`
are messages, and keep their order.

**Cost.** Each header in a backlog is parsed twice.

**Test.** That test, and `TestPingBehindUncommittedFramesIsAnsweredAtOnceAndOnlyOnce`.
