# A restored Yjs document could not be read on low disks

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** If the disks became low before a document's first load after a restore or an abort, `GET` answered 507, and joins closed with 1013.

**Cause.** That load stores the marker, and full storage refused the turn. A read that finds garbage also sets the alarm, with the same result. The broken rule: reads and joins work on low disks.

**Fix.** Those puts use the stores' budget for migrations, which exists for the writes that must precede a read.

**Cost.** They share that budget, 16 MiB per store by default. Beyond it, the read is refused as before.

**Test.** `TestRestoredDocumentIsReadableOnFullStorage`.
