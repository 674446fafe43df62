# A replay omitted a large reply that a host's crash had lost

**Found by.** A model tester, on real processes.

**Symptom.** A host crashed while the gateway prefetched a reply, and the connection ended before the query had run again. The client resumed with a replay, its send completed, and the reply never arrived.

**Cause.** A socket gets no position while a repeated query is unanswered. To avoid a scan of the stream's events in each write, that rule applied only to a socket with a download. But the repetition removes the lost blob, which ends the download. The next broadcast then carried a position behind the lost reply.

**Fix.** The session counts its unanswered repetitions, and gets no position until the count is zero. Its cursor thus precedes the blob's marker, for which the host refuses a replay. The check is one comparison per write, as before.

**Test.** `TestNoPositionFollowsALostReplyUntilItsRepetitionIsAnswered`.
