# Disconnected sockets escaped the subject limit

**Found by.** An independent tester, a model, on real processes. The [fix for disconnected backlogs](disconnected-backlogs-fill-the-input-limit.md) caused it.

**Symptom.** With `--max-subject-sockets 2 --max-room-sockets 20`, a subject that sent a burst and reconnected in a loop held all 20 sockets. Half of another subject's joins got 503.

**Cause.** A socket left its subject's count when its connection was lost, but stayed in the room's and the gateway's counts until its backlog ended.

**Fix.** It leaves the subject's count when it is released. Expiring a subject's oldest backlog instead was rejected, because that drops input, whereas a refused join can be retried.

**Cost.** A subject at its limit that loses a connection with waiting input gets 503 until that input has run or expired, for up to 10 s.

**Test.** `TestDisconnectedSocketCountsAgainstTheSubjectLimitUntilItsBacklogEnds`.
