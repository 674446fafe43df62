# The rollout guard ignores rooms that wake for each event

**Found by.** An independent tester, a model, which tested upgrades.

**How it shows.** Rooms get an edit every 16 s and hibernate in between, and one room fails under every build. The baseline reads 1 of 8 rooms instead of 1 of about 190. A canary that failed every edit was thus aborted after up to 31 s and 74 closes, instead of 2 s and 5. A slow canary with such rooms was not aborted at all.

**Cause.** `FinishBatch` in `internal/host/turn.go` counts a room as active only when it records a turn time, and records none for an instance's first batch. Failures always count. The broken rule: the guard compares all rooms that recently ran a turn.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Count active rooms separately from turn times, and time a first batch without its construction.

**Test.** `TestTurnHealthCountsRoomsThatWakeForEachEvent` is an expected failure.
