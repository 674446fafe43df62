# A timeout in the report of one task discarded another

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** After a move, a room restarted its first task, and `OnTaskResult` of the second hung. The first never got a result.

**Cause.** An event that runs again must do the same work. A timer event names no task, and `checkTasks` chose by `runningTasks`, which is empty on
the instance that consumes a failed event. It thus deleted the task with the lowest ID.

**Fix.** Only the first task in a stored order is reported. A turn without application code moves any other to the front, by a retry time of -1, which
earlier releases read as due. Naming the task in the event was rejected, because the host and the isolated process would both need another callback.

**Cost.** One more commit for an interrupted task that follows a running one.

**Test.** `TestTimeoutOfAReportDiscardsOnlyItsOwnTask`.
