# A suspended socket outlived a restore

**Found by.** A model tester, on real processes.

**How it showed.** The handlers ran as `open old; open new; close old`. The old socket stayed listed for its whole grace period, although nobody could resume it.

**Cause.** A restore closes saved sockets by revoking their streams. A suspended socket outlives its stream, and the end of a stream skips it. A forced recovery had the same gap.

**Fix.** Both revoke one more stream, `protocol.SuspensionStream`, whose end closes each suspended socket without a session. That reuses the order and the failure handling of other closes. Release 0.6.0 takes it for a removed gateway's stream without sockets.

**Tests.** `TestEndOfTheSuspensionStreamClosesTheSocketsWithoutASession`, `TestRestoreRevokesTheStreamOfSuspendedSockets`, `TestForcedRecoveryRevokesTheStreamOfSuspendedSockets`.
