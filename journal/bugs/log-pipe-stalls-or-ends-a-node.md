# A full log pipe stalled a node, and a closed one ended it

**Found by.** A model that tried situations from other projects' bug reports on 5ba02f37, on real processes.

**Symptom.** A gateway whose standard error was a full pipe kept its sockets open without replies. After the pipe's reader had exited,
the next log line ended a node. SIGHUP ended any node without a handover.

**Cause.** Event loops wrote their log lines themselves, and only SIGINT and SIGTERM had handlers.

**Fix.** A [bounded queue and an effect for each signal](../process-environment.md).

**Tests.** `TestNodesServeWhileTheirLogPipeIsBlocked`, `TestNodesServeAfterTheirLogPipeClosesAndAfterSignals`,
`TestCrashWithABlockedLogPipeEndsTheHostAndNamesItsRoom`,
`TestDevSurvivesAClosedPipeAndStopsAtSIGHUP`, `TestOnlyAnAbortOfTheProcessItselfNamesARoom`, and those of `internal/cli/logqueue`.
