# A copy above 8 MiB could not be merged by a POST

**Found by** a model tester, on real processes.

**Symptom.** The manual's remedy for 4409 and 4410 got 413 for any larger document.

**Cause.** A request has one turn, and the limit applied to its whole body.

**Partial fix.** The limit applies to what the document lacks, so a large copy with a few lost edits merges (`TestLargeCopyThatAddsLittleIsMerged`).

**Open.** A copy of which the document lacks more, as after a deletion, still gets 413, and stays with its client. Only a frame can take several turns.
Storing a part per request was rejected, because editors repair, and thereby damage, incomplete content. `TestLargeCopyCanBeBroughtBackAfterADeletion` is an expected failure.
