# A Yjs user received the broadcasts for a root's tag

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A viewer of a child document with the subject `staff` got what the root broadcast to its own tag `staff`.

**Cause.** Documents tag each socket with its subject, in the application's namespace. A name that a user chooses must not select what that user receives.

**Fix.** The tag stays in the room's index, and is no longer sent to the gateway, which matches broadcasts. A reserved tag marks such sockets.
A prefix was rejected: a root that closes a user's sockets with `ListSockets(subject)`, as documented, would silently close none.

**Remaining.** `ListSockets` returns both kinds of socket for such a tag. Sockets that 697cb97 opened match until they reconnect.

**Cost.** One more tag per socket with a subject. A root that sent to a user's documents with `BroadcastTo` must use `ListSockets`.

**Tests.** `TestSubjectDoesNotMatchTheTagOfABroadcast`.
`TestSubjectOfASocketOfAnEarlierReleaseDoesNotMatchTheTagOfABroadcast` is expected to fail.
