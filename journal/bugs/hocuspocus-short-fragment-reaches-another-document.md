# A short first fragment went to the wrong Hocuspocus document

**Found by** a model tester, with Chromium.

**Symptom.** A paste whose first fragment ended within the document's name was lost, and another document closed with 4400.

**Cause.** The connection routed a message by its first frame alone.

**Fix.** It collects fragments until they have 2 KiB or the message ends.

**Test.** `TestMessageReachesItsDocumentWhereverItIsFragmented`.
