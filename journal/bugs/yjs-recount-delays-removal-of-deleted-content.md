# A postponed recount delayed a Yjs document's sweep, and `erase`

**Found by** an independent tester, a model, on real processes. It is a regression of [the postponed recount](hocuspocus-deletions-cause-endless-reconnects.md).

**Symptom.** A Hocuspocus client deleted in two consecutive reconnect delays, and the room moved. A value that then lost to a concurrent `Y.Map.set` stayed for 52 s instead of 5 s.
Without a move, `erase` took 52 s.

**Cause.** A document has one alarm. A new instance took its time for that of a pending check, although a recount can set it a minute ahead. The alarm was also always a cleanup alarm, for which `erase` waits.

**Fix.** An instance that loads a recount resumes its other work within 1 s. The alarm is a cleanup alarm only while there is work other than a recount.

**Cost.** A move during a pending recount causes one sweep after 1 s, and not at the recount.

**Tests.** `TestPostponedRecountDoesNotDelayTheCheckAfterAMove`, `TestEraseDoesNotWaitForARecount`.
