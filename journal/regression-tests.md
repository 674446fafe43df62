# Do the regression tests fail on the release?

**Problem.** Reading aa4d36d found the faults below, and each was fixed with a test. A test that was written after its fix may
pass without it. So each one was run against aa4d36d, and those that had only run in a fixture were repeated on real processes.

"Fails" means that the test was copied to aa4d36d, with its helpers, and failed there on the assertion about the fault. All pass now.
Tests marked † run a cluster of real processes. The faults of Yjs are in [yjs.md](yjs.md).

## Old disks

| Fault | Test | On aa4d36d |
|---|---|---|
| An unused shutdown notice vouches for a later copy of a disk | `TestAcknowledgedWriteSurvivesAnOldDiskAfterAnUnusedShutdownNotice`, `TestUnusedShutdownNoticeIsNoProofForALaterDisk` | Both fail |
| The same, in the model of restarts | `TestSearchFindsTheFaultOfEachUnsafeVariant` | Not run: the old rule is a variant within the model |

## Dropped output and stale state

| Fault | Test | On aa4d36d |
|---|---|---|
| A repeated read-only open drops a broadcast | `TestRepeatedOpenDropsNoCommittedBroadcast` | Fails |
| An isolated room keeps a stale cache over two moves | `TestSecondMoveOfAnIsolatedRoomKeepsCommittedWrites`, `TestFailedTurnOfAMovedIsolatedRoomKeepsTheFrameCount`, `TestIsolatedRoomKeepsItsWritesAcrossTwoMoves`† | All fail. The last reads a value that an acknowledged write had replaced |
| A viewer stays silent after a transfer whose reply is lost | `TestSocketOfTheSourceClosesAfterAnUnansweredTransfer` | Fails if a follower is on the source's side |
| A backup is unrestorable if a room is pruned meanwhile | `TestBackupIsValidIfAPartlyWrittenRoomIsPruned`, `TestBackupRestoresAfterAPartlyWrittenRoomWasPruned`† | Both fail. `backup` exits 0, and `check-backup` reports a malformed record |
| An interrupted `restore --overwrite` has destroyed the old content | `TestInterruptedOverwriteKeepsThePreviousContent`, `TestKilledOverwriteLeavesEveryRoomWholeAfterAStoreCrash`† | The first was not ported, and the second fails for lack of `--abort`. At that step, `roomd largest` shows 0.3 MB of the room's 3 MB |
| `Delete` returns 507 on full disks | `TestDeleteSucceedsOnFullStorageAfterAPostponedClose`, `TestDeleteSucceedsBelowTheReserveAfterAPostponedClose`† | Both fail |
| A planned move stops its room on exhausted disks | `TestMoveOnExhaustedDisksFailsPromptly` | Fails. `TestMoveBehindARefusedCommitDoesNotStopTheRoom` passes there, so it only guards the fix |

## Migrations

| Fault | Test | On aa4d36d |
|---|---|---|
| Any write raises the room's schema | `TestRoomWithoutAMigratedObjectRunsOnThePreviousSchema` | Fails |
| A failed `Migrate` consumes `OnClose` and alarms | `TestFailedMigrationKeepsAlarmAndCloseEvent`, `TestFailedMigrationOfAChildKeepsItsEventsAndDelaysNoOthers` | Both fail |
| A child's panicking migration commits half done | `TestRecoveredPanicOfAChildMigrationCommitsNothing`, `TestRecoveredPanicOfANestedConstructorOrCloseHandlerCommitsNothing` | Both fail |
| `OnClose` gets an unmigrated attachment | `TestCloseHandlerGetsAMigratedAttachment`, `TestMigrateConvertsTheSocketsOfStoredCloseEvents` | Both fail |

## Mixed versions and isolation

| Fault | Test | On aa4d36d |
|---|---|---|
| Rooms of the first host upgraded from 36ae850 are unreadable if it crashes | `TestUpgradeSurvivesACrashOfTheFirstUpgradedHost`† | Fails with one upgraded host, as that release's steps allowed. It passes with the added step |
| Nodes write what other members cannot read | `TestFormatRisesAfterEveryMemberHasReadItForTheDelay`, `TestNodeThatCannotReadTheFormatIsNotAdmitted` | Not ported: its view has no format |
| Rooms beyond `--max-isolated-processes` restart each other's processes | `TestConfirmedRoomsBeyondTheProcessLimitShareOneProcess`, `TestRoomsBeyondMaxIsolatedProcessesShareOneProcessThatMayBeKilled`† | Both fail |
| One kill of such a process fails a valid frame | `TestOneKillOfANewProcessFailsNoEvent` | Fails |
| A host is killed below its cache limit | `TestHostServesMoreStateThanItsMemoryLimit`†, with 200 MiB of state and `--max-memory-bytes 192MiB` | Fails at the 65th of 100 rooms. No cgroup was used |
| A repeated query that fails closes with a false reason | `TestRepeatedQueryThatFailsClosesAsAFailedHandler` | Fails with `roomd.v1` |

The upgrade test needs a second build, so it is skipped by default. It passes from 36ae850 and from aa4d36d:

```sh
go test ./internal/lab/e2e -run TestUpgrade -previous-binary "$PWD/bin/roomd-previous"
```

## Checks

| Fault | Test | On aa4d36d |
|---|---|---|
| A stale socket in an active room is only "incomplete" | `TestEachRuleDetectsItsViolation`, the two cases "in an active room" | Both fail |
| `fleet report` ignores incomplete rooms | `TestReportRejectsAnOpenSocketThatLacksAFrame` | Fails |
| Only generator 0 knows of a gateway's pause | `TestEveryGeneratorAllowsForAScheduledGatewayPause`† | Fails, with a false violation in 4 of 8 rooms |
| A removed fence or deduplication is caught only by chance | `TestTakeoverCatchesARemovedSafeguard`†, `TestRemovedSafeguardFailsItsDirectedFault` | Not run: the fault was [in the tests](simulation.md#removing-the-gateways-fence-on-real-processes) |
| Tests ran without short reads, and with one store | `TestOverloadedRoomsAnswerOrCloseInTime`, `TestMassWakeAfterADrainClosesNoSocket` | Not run, for the same reason. Short reads can no longer be disabled |
| Seed 9018561 | `TestSlowCommitAfterASlowHandoffClosesNoSocket` | Fails, as does the seed |
| Seed 9063969 | `TestFormerOwnerRedirectsALateAttachWithoutTheStore` | Fails, as does the seed |

## Pages

All but the last row run in Chromium. Where a test checks several faults, its earlier assertions were removed in turn.

| Fault | Test | On aa4d36d |
|---|---|---|
| Ctrl+Z after a stroke changes a note | "undo changes only the focused text"† | Fails |
| Typing in a deleted note triggers shortcuts | "typing in a note that someone deletes triggers no shortcut"† | Fails |
| Tiptap's offline notice omits a loss, and scrolls away; a reload gives no warning | "offline edits keep a notice in view, and a reload asks for confirmation"† | Fails for each of the three |
| A selection freezes the status page at "No problems" | "the status page fits 390 px, and recovers after its controller restarts"† | Fails: a stopped host does not appear within 30 s |
| A restarted controller forgets a dead host | `TestRestartedControllersListADeadHost`, `TestStatusPageNamesADeadHostAfterEveryControllerHasRestarted`† | Both fail |

## Tests that first passed on the release

Three of the new tests on real processes passed on aa4d36d in their first version, and so showed nothing.

| Test | Why it missed the fault | Change |
|---|---|---|
| Backup | `roomd list` omits an empty room long before it is pruned | It waits until `inspect` fails |
| `Delete` | The close handler's small write fitted into what a deleting turn may put | The handler writes a key of 2,000 bytes |
| Isolation | Under continuous edits, the source runs an isolated turn before the move, and so has no cache to copy | A proxy holds the copy while the first isolated turn runs |
