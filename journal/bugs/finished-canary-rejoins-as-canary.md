# A promoted host rejoined as a canary, and stayed one

**Found by.** An independent tester of upgrades and rotation, a model, on real processes.

**Symptom.** After `rollout finish`, the build's only host restarted with `--canary`. When the old hosts then stopped, no host took any room, and
`status` reported no problem.

**Cause.** A finished build must serve if no other can. The controller checked that only when a host joined.

**Fix.** It checks in every plan of a view, and does not count a regular host that asks to drain. A repeated `finish` also promotes. Promoting at
every join was rejected: it would undo a rollback after `finish`.

**Cost.** None.

**Test.** `TestRejoinedCanaryOfAFinishedBuildIsPromotedWhenItIsNeeded`.
