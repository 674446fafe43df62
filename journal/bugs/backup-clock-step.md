# A step of the backup's clock expired or misdated its states

**Found by.** A review.

**How it showed.** Neither case was seen on real processes. A forward step beyond `--retention` expired every state but the latest. After a step back, versions stayed dated in the future, so `--at` was refused while the lag looked healthy.

**Cause.** The wall clock ordered the versions and measured their age, which only a clock that does not step can do.

**Fix.** All stored times are on a timeline that follows the wall clock, and is checked against the monotonic one. Across a restart, a controller's clock takes that role. The manifest lists the steps, and `--at` is converted through them. The timeline follows 10 s of a forward step, so a suspended machine, which looks the same, gets a gap.

One offset for the whole history was rejected, because a suspension would shift every earlier time. If both machines' clocks step forward while the backup is down, no evidence tells that from downtime.

**Cost.** A manifest with a step has version 2, which 697cb97 refuses. A suspension does not count towards retention or the lag, beyond 10 s.

**Tests.** `TestClockStepsNeitherExpireNorMisdateStates`, `TestDowntimeCountsTowardsRetention`, `TestTimeBetweenAForwardStepAndTheNextSnapshotIsAGap`.
