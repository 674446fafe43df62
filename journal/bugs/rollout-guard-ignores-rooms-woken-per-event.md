# The rollout guard ignored rooms that wake for each event

**Found by.** An independent tester, a model, which tested upgrades.

**How it showed.** Rooms got an edit every 16 s and hibernated in between, and one room failed under every build. The baseline read 1 of 8 rooms instead of 1 of about 190. A canary that failed every edit was thus aborted after up to 31 s instead of 2 s. A slow canary with such rooms was not aborted at all.

**Cause.** A room counted as active only with a turn time, and an instance's first batch had none. Failures always counted. The broken rule: the guard compares all rooms that recently ran a turn.

**Fix.** A first batch is timed too, without its calls of `New`. Including them would condemn a healthy canary whose rooms all wake at once. The first batch of an isolated room stays untimed, because it can include the start of a process. The same case then read 1 of 205 rooms, and was aborted after 2 s.

**Cost.** What a handler decodes in its first turn counts toward its turn time, for either build.

**Test.** `TestTurnHealthCountsRoomsThatWakeForEachEvent`, `TestFirstBatchIsTimedWithoutItsConstructorAndItsLoads`.

**Mixed releases.** A tester, a model, saw the guard abort a healthy canary beside hosts of the previous release, which do not time first batches. All hosts
now omit them while the cluster has stored format 4, so until then the guard misses rooms that wake for each event.
