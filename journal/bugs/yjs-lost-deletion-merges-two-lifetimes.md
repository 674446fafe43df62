# A forced recovery that lost a deletion or a restore merged two lifetimes

**Found by** a review of the manual's caveats (a model).

**Symptom.** The document had the earlier content again, and accepted the copies of the later lifetime. Each client then had a mixture of both.

**Cause.** Every lost marker was accepted.

**Fix.** A lost marker gets 4409 if the document's own precedes it, or if the document has adopted another that the copy lacks. The client keeps its copy, and a `POST` merges it.

**Limits.** A marker from before format 6 has no position. If the recovery lost both lifetimes, a copy of the second is still accepted while the first one's handshake is in flight,
or if it is loaded after its own handshake: an update omits what the document has, so it does not show which adopted markers its copy lacks.

**Tests.** `TestOnlyOneOfTwoLostLifetimesIsAccepted`, `TestCopyOfADocumentThatWasDeletedAndCreatedInTheLostPeriodIsNotStale`.
