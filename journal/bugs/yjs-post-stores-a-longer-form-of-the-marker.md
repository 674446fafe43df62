# A POST after a forced recovery made every Yjs copy stale, or none

**Found by** an independent tester (a model), in three scenarios.

**Symptom.** A forced recovery lost a restore, a deletion that a `POST` had undone, or an earlier recovery's adoption of the document. The current copies got 4410.
After the `POST` that the manual then advises, either every new client got 4410 when it reconnected, or its copy undid a later deletion.

**Cause.** The lost period had retired or adopted the marker, and the recovery made it current again. Those copies had it one or two operations longer, and the `POST` stored that form,
so every later copy had it too. The broken rule: only a copy from before a deletion or restore gets 4410, and no such copy undoes it.

**Fix.** The document removes all ranges of its own marker from each update, whatever their length, and omits those that are already stored. It accepts a copy with a longer form,
and gives it a substitute: a marker whose client ID is derived from the original's, so that both are current for the same time. Nothing more is stored.

| Rejected option | Reason |
|---|---|
| Accept the copy without a substitute | It would have no marker that a deletion makes stale. |
| Store the longer form and replace the marker | Every client would need the new marker, and the document a list of those that are still current. |

**Cost.** About 50 bytes in such a copy. A `Y.snapshot` that it takes records ranges that other copies lack, so only copies with those can open it. A host of 697cb97 takes a substitute for stale.
A marker has 15 substitutes, and each needs another forced recovery. A copy that needs a further one gets 4409, and so is kept (`TestCopyThatHasUsedEverySubstituteIsKept`).
From format 6 on, a copy from a lost restore or deletion [gets 4409](yjs-lost-deletion-merges-two-lifetimes.md) too.

**Tests.** `TestCopyWithALongerFormOfTheMarkerIsCurrentUntilADeletion`, `TestSubstituteThatALostPeriodRetiredGetsASubstitute`, `TestDocumentThatStoresALongerFormOfItsMarkerRecovers`,
`TestClientThatLoadsALongerFormAfterItsHandshakeGetsASubstitute`.
