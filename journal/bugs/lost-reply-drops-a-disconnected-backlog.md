# A lost reply dropped the backlog of a disconnected socket

**Found by.** An independent tester, a model, on real processes. The [fix for disconnected backlogs](disconnected-backlogs-fill-the-input-limit.md) caused it.

**Symptom.** A client wrote 100 frames, each with a reply of 1 MiB, and disconnected. After a host crash, only 31 to 52 of them committed, and `OnClose` had 1013 instead of 1006.

**Cause.** The socket still downloaded its replies, only to discard them. A failed download closed it, which dropped its backlog. The slow-reader check of a room above its output limit did the same.

**Fix.** A disconnected socket needs no output. The loss of the connection removes its queued replies and ends its download, and later replies are released unread.
Neither the slow-reader check nor the lost output of a repeated open closes it.

**Cost.** None is known.

**Test.** `TestOutputDoesNotDropTheBacklogOfALostConnection`.
