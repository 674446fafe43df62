# Refused updates stalled a full Yjs document

**Found by.** An independent tester of Yjs (a model), on real processes. No release had the bug.

**Symptom.** 40 editors each inserted text into a full document of 248 MiB. Each refusal occupied the room for about 1 s, so 27 editors got 1013 instead of 4413, and a deletion got 504.
On a loaded machine, an update of 48.5 MB to a document with 2,000,000 clients also got the host evicted, in 3 of 4 runs.

**Cause.** A fix for [another bug](yjs-update-that-fits-gets-4413.md) read the whole document before each refusal, to omit stored content from the update.
A refusal discards the instance and its cache, so the next one read the document again. That fix also read the document for every update above 8 MiB, which is the likely cause of the eviction.

**Fix.** That fix is reverted.

**Cost.** The other bug was open again, until a check that reads only the blocks of the update fixed it.

**Test.** `TestRefusalDoesNotReadTheDocument`. The eviction has no test.
