# A timeout hid the cause of a command's retries

**Found by.** One run of the full checks, in `TestKilledImportServesNothingUntilItIsRepeated`.

**Symptom.** `export --timeout=2s` of a room under restore printed `context deadline exceeded` instead of the reason.

**Cause.** `retryStep` returned the error of its last attempt, even if the timeout had interrupted that attempt.

**Fix.** It returns the error of the last attempt that ran to its end. All commands that read from stores use it.

**Cost.** None.

**Test.** `TestTimeoutDuringARetryKeepsTheEarlierCause`.
