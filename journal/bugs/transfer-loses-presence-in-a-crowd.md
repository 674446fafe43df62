# A transfer lost the values that a socket's presence budget had delayed

**Found by.** A model tester, on real processes.

**How it showed.** With 150 moving cursors, 6 to 10 of 10 transferred viewers kept up to 29 outdated ones.

**Cause.** The old gateway took an exhausted budget for an empty backlog, and listed its whole table as delivered.

**Fix.** It no longer tries to flush presence before the last message. Its summary says which values the client lacks, and the new gateway delivers them.

**Test.** `TestArrivalGetsTheValuesThatItsPresenceBudgetHasDelayed`.
