# Commands failed just after all controllers had restarted

**Found by** a review, and shown on real processes by a model.

**Symptom.** Within 0.1 s of a restart, 40 of 60 runs of `erase`, `restore` and `backup` exited 1. In that time `rollout status` could also deny a rollout, and `check-stop` could refuse a safe stop.

**Cause.** A controller answered before its nodes had reconnected, and the commands took a status without a view for a cluster that is not initialized.
The broken rule: what a controller has not heard yet is not absent.

**Fix.** For up to its first second, a controller asks every command but `init` to retry until it has the view and has heard from every member.
Commands that need the view also retry a status without one until `--timeout`, since the stores may start later.

**Cost.** Such a command needs its whole timeout to report a cluster that is not initialized.

**Tests.** `TestRestartedControllerAnswersOnlyOnceItKnowsItsCluster` and `TestClusterStatusWaitsForAView`.
