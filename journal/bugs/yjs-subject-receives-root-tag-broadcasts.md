# A Yjs user received the broadcasts for a root's tag

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A viewer of a child document with the subject `staff` got what the root broadcast to its own tag `staff`.

**Cause.** Documents tag each socket with its subject, in the application's namespace. A name that a user chooses must not select what that user receives.

**First fix.** The tag stayed in the room's index, and was no longer sent to the gateway, which matches broadcasts. A prefix was rejected,
because a root that closed a user's sockets with `ListSockets(subject)` would silently close none. That left the leak in place:
`ListSockets("staff")` still returned the viewer, and the changelog recommended that call.

**Fix.** A subject is no tag. `ListSocketsOfSubject` reads the subject in each socket's record, and so also finds sockets that are not a document's.
Below stored format 6, a socket still stores the tag for hosts of 0.5.0, and the engine hides it from `ListSockets`, `GetTags` and gateways.

Sockets that 0.4.0 opened lack the mark of such a tag. Closing them when their document loads was rejected, because a root can broadcast without loading
any child. Below format 6, the first selection by a tag in an activation instead reads the room's sockets, and marks those. None of them closes.

**Cost.** A root that called `ListSockets(subject)` must call `ListSocketsOfSubject`, which reads all of the object's sockets.
From format 6 on, a socket with a subject has two tags fewer.

**The old call.** A ban from 0.5.0 that still calls `ListSockets(subject)` closes nothing, and gets no error. It cannot be told from a correct call for a tag that no socket has.

| Option (reasoned, not built) | Why not |
|---|---|
| Fail if no socket has the tag, and one has that subject | A user named `staff` could fail each turn that lists the tag `staff`. Each empty result would also read all sockets. |
| Rename the method, or give its tag a type | It breaks every correct program of 0.6.0 that passes a variable. A conversion makes the ban compile again, and TypeScript has no such check. |

**Tests.** `TestSubjectSelectsNoSocketByTag`, `TestRootClosesTheDocumentSocketsOfASubject`.
