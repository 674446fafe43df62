# A refused Yjs update above 8 MiB was requested forever

**Found by** an independent tester (a model), while checking the known bugs.

**Symptom.** `OnUpdate` refused 9 MiB with a close code. The author stayed open, and was asked for the update every 3 s.

**Cause.** A failed turn must close the sender, but the hook ran in an alarm, which has none. The retry found an upload
without an instance, and took it for a crash.

**Fix.** Every turn of an upload [belongs to its frame](yjs-confirmed-large-update-lost-on-move.md). The alarm only deletes what a failed upload wrote.

**Cost.** See that entry.

**Test.** `TestRefusedUploadClosesItsAuthorAndStoresNothing`.
