# The checker accepted waits that the guarantees forbid

**Found by** models, in two reviews. It accepted 6.9 s across a change of epoch, and an edit that waited 66 s across six transfers.

**Cause.** If a wait ended with a frame of the old epoch, or with any close but `handoff timeout`, its 2 s began only when the new epoch was first seen. Another socket's epoch message did not count as seeing it.
Each step of a transfer restarted every limit.

**Fix.** Such a wait must end within 2 s of its start, or within 0.5 s after any socket has seen the new epoch. A frame's whole wait has 10 s, which only a close restarts.
The simulator's tests and 150 further seeds pass. A directed test shows [one bug](stalled-frame-outlasts-a-missed-move.md).

**Limit.** A client cannot tell a new owner's replay from the old owner's late output. So if no other socket sees the new epoch earlier, a replay that ends a long stall passes.
Rejecting every long wait that an epoch message directly follows would reject a slow commit with a move behind it. The tests that stop the old owner do apply that rule.

**Tests.** The cases `handoff extends a stall`, `replay of the old epoch ends a stall late` and `wait begins shortly before a handoff`, and `TestTransferKeepsEveryRuleAndLimitsTheTotalWait`.
