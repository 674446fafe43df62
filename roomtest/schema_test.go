package roomtest_test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/schemaroom"
	"github.com/mabrook-studio/roomd/roomtest"
)

var errInjectedStep = errors.New("injected failure of a step")

func newSchemaType(schema uint32) *roomd.Type {
	return schemaroom.NewType(schemaroom.Options{Schema: schema, StepEntryCount: 3})
}

// newFailingType returns a type whose steps fail once they have a cursor, in the direction isRevert.
func newFailingType(schema uint32, isRevert bool) *roomd.Type {
	return schemaroom.NewType(schemaroom.Options{Schema: schema, StepEntryCount: 3, BeforeStep: func(_ roomd.Object, step roomd.Step) error {
		if step.Cursor != "" && isRevert == (step.ToSchema < step.FromSchema) {
			return errInjectedStep
		}
		return nil
	}})
}

func newCommand(format string, arguments ...any) roomd.Request {
	return roomd.Request{Method: http.MethodPost, Body: fmt.Appendf(nil, format, arguments...)}
}

func requireEntryCount(t *testing.T, room *roomtest.Room, expectedCount int, paths ...string) {
	t.Helper()
	for _, path := range paths {
		require.Equal(t, strconv.Itoa(expectedCount), string(room.SendRequest(newCommand("verify %s", path)).Body), path)
	}
}

func appendEntries(room *roomtest.Room, count int, paths ...string) {
	for _, path := range paths {
		room.SendRequest(newCommand("append %s %d 8", path, count))
	}
}

func TestRevertKeepsTheEditsOfBothSchemas(t *testing.T) {
	roomtest.Run(t, newSchemaType(1), func(t *testing.T, room *roomtest.Room) {
		client, leaver := room.Connect(), room.Connect()
		appendEntries(room, 10, ".", "a", "a/b", "a/b/c", "unused", "unused/b")
		room.Deploy(newSchemaType(2))
		appendEntries(room, 10, ".", "a", "a/b", "a/b/c")
		appendEntries(room, 10, "new", "new/b")
		late := room.Connect()
		require.True(t, room.Revert(newSchemaType(1)))
		requireEntryCount(t, room, 20, ".", "a", "a/b", "a/b/c")
		requireEntryCount(t, room, 10, "unused", "unused/b", "new", "new/b")
		leaver.Close(roomd.CloseNormal, "")
		for _, client := range []*roomtest.Client{client, late} {
			client.SendText("verify .")
			require.Equal(t, []string{"20"}, client.ReceiveText())
		}
		require.Empty(t, room.TakeFailures())
	})
}

func TestMigrationCanBeRevertedAfterEachStep(t *testing.T) {
	// The root and its child have 4 steps each.
	for stepCount := 1; stepCount <= 8; stepCount++ {
		roomtest.Run(t, newSchemaType(0), func(t *testing.T, room *roomtest.Room) {
			client := room.Connect()
			appendEntries(room, 10, ".", "a")
			room.Deploy(newSchemaType(2)) // No object has had schema 1.
			room.InterruptMigration(newCommand("verify a"), stepCount)
			require.True(t, room.Revert(newSchemaType(1)))
			requireEntryCount(t, room, 10, ".", "a")
			client.SendText("verify .")
			require.Equal(t, []string{"10"}, client.ReceiveText())
			require.Empty(t, room.TakeFailures())
		})
	}
}

func TestFailedMigrationCanBeContinuedOrReverted(t *testing.T) {
	for name, recoverRoom := range map[string]func(*roomtest.Room){
		"correction":  func(room *roomtest.Room) { room.Deploy(newSchemaType(2)) },
		"next schema": func(room *roomtest.Room) { room.Deploy(newSchemaType(3)) },
		"revert":      func(room *roomtest.Room) { room.Revert(newSchemaType(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			room := roomtest.New(t, newSchemaType(1))
			appendEntries(room, 10, ".")
			room.Deploy(newFailingType(2, false))
			require.Equal(t, http.StatusInternalServerError, room.SendRequest(newCommand("verify .")).Status)
			require.ErrorIs(t, errors.Join(room.TakeFailures()...), errInjectedStep)
			recoverRoom(room)
			requireEntryCount(t, room, 10, ".")
			require.Empty(t, room.TakeFailures())
		})
	}
}

func TestFailedRevertCanBeFinishedOrUndoneByACorrection(t *testing.T) {
	for _, isReverted := range []bool{false, true} {
		roomtest.Run(t, newSchemaType(1), func(t *testing.T, room *roomtest.Room) {
			appendEntries(room, 10, ".", "a")
			room.Deploy(newFailingType(2, true))
			appendEntries(room, 1, ".", "a")
			require.False(t, room.Revert(newSchemaType(1)))
			require.ErrorIs(t, errors.Join(room.TakeFailures()...), errInjectedStep)
			requireEntryCount(t, room, 11, ".")
			room.Deploy(newSchemaType(2))
			if isReverted {
				require.True(t, room.Revert(newSchemaType(1)))
			}
			requireEntryCount(t, room, 11, ".", "a")
			require.Empty(t, room.TakeFailures())
		})
	}
}

func TestRevertReachesEveryChildOfALargeTree(t *testing.T) {
	var paths []string
	for index := range 1500 {
		paths = append(paths, fmt.Sprintf("%d/%d/%d", index%7, index%31, index))
	}
	room := roomtest.New(t, newSchemaType(2))
	appendEntries(room, 1, paths...)
	require.True(t, room.Revert(newSchemaType(1)))
	requireEntryCount(t, room, 1, paths...)
	require.Empty(t, room.TakeFailures())
}

func TestStepsConvertARoomAboveTheTurnSize(t *testing.T) {
	const valueSize = 64 << 10
	const entryCount = roomd.MaxTurnSize * 5 / 4 / valueSize
	previous := schemaroom.NewType(schemaroom.Options{Schema: 1})
	room := roomtest.New(t, previous)
	for range 2 {
		room.SendRequest(newCommand("append . %d %d", entryCount/2, valueSize))
	}
	room.Deploy(schemaroom.NewType(schemaroom.Options{Schema: 2}))
	requireEntryCount(t, room, entryCount, ".")
	require.True(t, room.Revert(previous))
	requireEntryCount(t, room, entryCount, ".")
	require.Empty(t, room.TakeFailures())
}

// Beyond its budget of restarts, a room tries each migration inline first.
func TestStepsOfManyChildrenRunExactlyOnce(t *testing.T) {
	var paths []string
	for index := range 40 {
		paths = append(paths, strconv.Itoa(index))
	}
	room := roomtest.New(t, newSchemaType(1))
	appendEntries(room, 7, paths...)
	room.Deploy(newSchemaType(2))
	requireEntryCount(t, room, 7, paths...)
	require.Empty(t, room.TakeFailures())
}

func TestStepThatUsesAStaleChildRunsAllOfItsSteps(t *testing.T) {
	roomtest.Run(t, newSchemaType(1), func(t *testing.T, room *roomtest.Room) {
		appendEntries(room, 10, ".", "a")
		room.Deploy(schemaroom.NewType(schemaroom.Options{Schema: 2, StepEntryCount: 3, BeforeStep: func(object roomd.Object, _ roomd.Step) error {
			if object.Path() != "" {
				return nil
			}
			_, err := object.GetChild("a")
			return err
		}}))
		room.InterruptMigration(newCommand("verify ."), 2)
		require.True(t, room.Revert(newSchemaType(1)))
		requireEntryCount(t, room, 10, ".", "a")
		require.Empty(t, room.TakeFailures())
	})
}

func TestRevertStepCanCreateAndDeleteChildrenButUseNoInstance(t *testing.T) {
	room := roomtest.New(t, schemaroom.NewType(schemaroom.Options{Schema: 2, BeforeStep: func(root roomd.Object, _ roomd.Step) error {
		if root.Path() != "" {
			return nil
		}
		_, err := roomd.GetInstance[roomd.Handler](root)
		require.ErrorContains(t, err, "RevertStep cannot use an instance")
		_, err = root.EnsureChild("part", "created")
		require.NoError(t, err)
		deleted, err := root.GetChild("deleted")
		return errors.Join(err, deleted.Delete())
	}}))
	appendEntries(room, 1, "deleted")
	require.True(t, room.Revert(newSchemaType(1)))
	requireEntryCount(t, room, 0, "created", "deleted")
	require.Empty(t, room.TakeFailures())
}

func TestInvalidStepsFailWithAClearError(t *testing.T) {
	for expectedError, editType := range map[string]func(*roomd.Type){
		"MigrateStep returned its own cursor": func(roomType *roomd.Type) {
			roomType.MigrateStep = func(_ roomd.Object, step roomd.Step) (string, error) { return step.Cursor, nil }
		},
		"cursor size is 4097": func(roomType *roomd.Type) {
			roomType.MigrateStep = func(roomd.Object, roomd.Step) (string, error) {
				return string(make([]byte, roomd.MaxCursorSize+1)), nil
			}
		},
		"from schema 1 to 2 is unfinished": func(roomType *roomd.Type) {
			roomType.MigrateStep, roomType.Migrate = nil, func(roomd.Object, uint32) error { return nil }
		},
	} {
		room := roomtest.New(t, newSchemaType(1))
		appendEntries(room, 10, ".")
		room.Deploy(newSchemaType(2))
		room.InterruptMigration(newCommand("verify ."), 1)
		invalid := newSchemaType(2)
		editType(invalid)
		room.Deploy(invalid)
		require.Equal(t, http.StatusInternalServerError, room.SendRequest(newCommand("verify .")).Status)
		require.ErrorContains(t, errors.Join(room.TakeFailures()...), expectedError)
		room.Deploy(newSchemaType(2))
		requireEntryCount(t, room, 10, ".")
	}
}
