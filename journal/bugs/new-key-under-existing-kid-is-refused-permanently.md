# A new key under a known `kid` was refused permanently

**Found by.** An independent tester of the clients, a model, on real processes.

**Symptom.** For up to 5 minutes after the issuer replaced a key, valid clients got 1008 and failed their pending edits.

**Cause.** A permanent refusal needs a permanent cause. A cached `kid` counted as proof that the cached key was current.

**Fix.** Only the signature identifies a cached key. A wrong one is refused by a set that was fetched for that request, and otherwise gets 503.

**Cost.** Above one per 5 s, wrongly signed tokens get 503 instead of 403. A valid signature is verified twice, as it already was without a `kid`.

**Test.** `TestSignatureIsRefusedOnlyByAKeySetThatIsNewerThanItsRequest`.
