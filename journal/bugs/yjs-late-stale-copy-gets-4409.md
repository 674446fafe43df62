# A stale copy that was loaded after the handshake got 4409 instead of 4410

**Found by** a model tester, on real processes.

**Cause.** The page already had the retired marker's position from the document, so its update lacked that, and the marker looked like one of an earlier format.

**Fix.** The room also reads the position from the content. Calling every deleted placeholder stale was rejected: a `POST` also retires the marker of a copy that got 4409, whose other holders must keep theirs.

**Test.** `TestStaleCopyThatIsLoadedLateIsRefusedAfterRestoreFrom`.
