# A confirmed Yjs update above 8 MiB was lost in a move

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A provider sent 30 MiB and a keystroke, and left once its Close frame was echoed, or once Hocuspocus had no unsynced change.
After a SIGTERM to the owner, the document had neither.

**Cause.** A handled frame is a confirmed frame. This one was handled with its content only in memory, and alarms stored it afterwards.
A new instance deleted the written part and asked an author who had left.

**Fix.** The frame stays unhandled until its last turn (`app.ErrContinueFrame`), through the repetition that large migrations already use.
Its gateway therefore retains it, confirms nothing behind it, and sends it to the next owner, which resumes if the stored digest matches.
A planned move waits for the last turn, because the target would have only the handoff deadline. The request to resend is gone,
and so is the 1013 for a second upload.

Hocuspocus also counts all edits from before its state vector as one, and then sends the queued ones singly, so the first acknowledgment
confirmed the rest. Delaying acknowledgments until the `SyncStep2` was [not enough](hocuspocus-queued-edits-confirm-unsent-edits.md).

One turn of 65 MiB was not built: it exceeds the message size of links and the stores' limit on uncommitted bytes.

**Cost.** The room's other events wait for the whole upload. One that takes over 10 s, or over 2 s after a host's crash, closes the waiting
sockets with 1013. The stored format is unchanged, and 697cb97 discards an interrupted upload as before.
On four shared CPUs, 60 MiB reached a second editor in 2.3 to 3.0 s, and three runs with a SIGTERM closed no socket. In one run with a SIGKILL,
both editors got 1013, and the update arrived after their reconnection.

**Tests.** `TestUploadIsStoredOnceItsFrameIsHandled`, `TestUploadIsAtomicAndSurvivesCrash`, `TestQueuedEditOfHocuspocusDoesNotConfirmTheNext`,
`TestMoveWaitsForTheLastTurnOfAFrame`, `TestSessionCountsAContinuedFrameOnlyInItsLastTurn`.
