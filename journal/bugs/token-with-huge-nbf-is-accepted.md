# A token with a huge `nbf` was accepted

**Found by.** An independent tester of guards and limits, a model, on real processes.

**Symptom.** `nbf` of 2^63 or more was accepted, and such an `exp` counted as expired.

**Cause.** The JWT library converts the number to int64, which overflows.

**Fix.** Both claims are clamped to 1e15 seconds first.

**Cost.** None.

**Test.** `TestTimesBeyondInt64KeepTheirSign`.
