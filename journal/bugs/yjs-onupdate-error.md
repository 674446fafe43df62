# Updates before a state vector broke the contract of `OnUpdate`

**Found by** a review.

**Symptom.** An update that the hook refused with `ErrLimitExceeded` was stored. Any other error blocked the early updates of
all other sockets. At a close, the hook got a closed author, and its failure lost an update that the Close frame's echo had confirmed.

**Cause.** Such updates are stored by an alarm or a close handler. Neither had a frame's rule: roll back, and close only the sender.

**Fix.** The runtime applies that rule to an `app.DeferredFrameError` from any turn: it rolls back, deletes the held updates, closes their
socket, and runs the event again. All four ends of the wait use it. A timeout returns no error, so a retried alarm refuses the entry that is due.
The socket has `protocol.DeferredFrameTag`, so its gateway answers a Close frame only after the close event has committed, and a refusal replaces the echo.
A close passes a zero author, as documented.

Applying updates on arrival would let stale copies in. Refusing them on arrival would end clients that only write, and make a page that edits
whenever it connects reconnect forever.

**Cost.** One more tag on such a socket, and one commit before its Close frame is answered. A gateway of 697cb97 still echoes at once.

**Tests.** `TestFailedEarlyUpdateChangesNothingAndClosesOnlyItsAuthor`, `TestOnUpdateGetsNoClosedAuthor`, `TestCloseDoesNotConfirmAnUpdateThatWasTooLargeToHold`,
`TestEchoWaitsForTheOutcomeOfADeferredFrame`, and "a Close frame is echoed only if" in `yjs/test/cluster.test.js`.
The gateway at first got the tag only with an object's prefix, and so never matched it. Only a run on real processes showed that.
