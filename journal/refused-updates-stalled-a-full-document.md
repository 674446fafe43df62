# Refused updates stalled a full Yjs document

**Found by.** An independent tester of Yjs (a model), on real processes. No release had the bug.

**Symptom.** 40 editors each inserted text into a full document of 248 MiB. Each refusal occupied the room for about 1 s, so 27 editors got 1013 instead of 4413, and a deletion got 504.

**Cause.** A fix for [another bug](yjs-update-that-fits-gets-4413.md) read the whole document before each refusal, to omit stored content from the update.
A refusal discards the instance and its cache, so the next one read the document again.

**Fix.** That fix is reverted.

**Cost.** The other bug is open again.

**Test.** `TestRefusalDoesNotReadTheDocument`.
