# The backup's lag restarted at zero

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** A backup that could not reach the controllers exited every 30 s and was restarted. It reported a lag of 3 s while it lacked an edit of 48 s ago, so the alert never fired.

**Cause.** The metric counted from the start of the process until the first save, which needs a connection.

**Fix.** The command reads the manifest before it serves the metric.

**Cost.** None.

**Tests.** `TestRestartedBackupReportsItsLagBeforeItConnects`.
