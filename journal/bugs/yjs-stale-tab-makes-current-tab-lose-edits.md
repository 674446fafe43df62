# A stale tab made another tab's Yjs edits invisible

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** After a restore, a stale y-websocket tab passed its copy to a connected tab. That tab stayed connected, and no reader saw its later edits.

**Cause.** A provider does not forward what it gets from another tab. The document stored edits whose origins it lacked, and never asked for those.
The rule: a stored edit becomes visible, or its author learns why not.

**Fix.** The instance keeps the document's state vector. If that does not cover an update, the author gets it again. The answer brings the missing
operations, or the stale marker and thus 4410. Refusing such updates was rejected, because clients may send updates in any order.

A tab that closes within one round trip of its first such edit never answers, and at first got the echo of its Close. The request now makes its gateway wait for the close event, which answers with 1013.

**Cost.** The first edits after a wake or a move [look up their dependencies](yjs-first-edit-after-crash-loads-document.md). The headers of each update are parsed once more.
A client that ignores the request gets 1013 at its close, even if later updates have brought the operations.

**Tests.** `TestEditThatDependsOnStaleCopyOfAnotherTabClosesItsAuthor`, `TestDocumentRequestsMissingDependenciesOfAnEdit`, `TestCloseDoesNotConfirmAnEditWithMissingDependencies`.
