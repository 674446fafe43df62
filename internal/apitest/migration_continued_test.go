package apitest_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// newSplittingType has a root whose migration from schema 0 moves one key per step into a child with that name.
// Each child's key "format" has the schema of its data, and each conversion checks it.
func (w *copyWorld) newSplittingType(t *testing.T, schema uint32) *roomd.Type {
	convertChild := func(child roomd.Object, step roomd.Step) (string, error) {
		require.Equal(t, fmt.Sprint(step.FromSchema), string(must(child.Storage().Get("format"))))
		return "", child.Storage().Put("format", fmt.Append(nil, step.ToSchema))
	}
	roomType := w.newType()
	roomType.Schema = schema
	roomType.ChildTypes[0].MigrateStep, roomType.ChildTypes[0].RevertStep = convertChild, convertChild
	roomType.RevertStep = func(roomd.Object, roomd.Step) (string, error) { return "", nil }
	roomType.MigrateStep = func(root roomd.Object, step roomd.Step) (string, error) {
		for entry, listError := range root.Storage().List(roomd.Range{Limit: 1}) {
			require.NoError(t, listError)
			child := must(root.EnsureChild("child", entry.Key))
			if format := must(child.Storage().Get("format")); format != nil {
				require.Equal(t, fmt.Sprint(step.ToSchema), string(format))
			}
			err := errors.Join(child.Storage().Put("format", fmt.Append(nil, step.ToSchema)), root.Storage().Delete(entry.Key))
			if string(entry.Value) == "instance" {
				must(roomd.GetInstance[*copyWorld](child))
				require.Equal(t, fmt.Sprint(schema), string(must(child.Storage().Get("format"))))
			}
			return entry.Key, err
		}
		return "", nil
	}
	return roomType
}

func TestStepsOfAnEarlierMigrationGetDescendantsWithTheirOwnSchema(t *testing.T) {
	w := new(copyWorld)
	roomtest.Run(t, w.newType(), func(t *testing.T, room *roomtest.Room) {
		runCommands(room, ":a=1 :created=1 :existing=1 :used=instance existing:format=0")
		room.Deploy(w.newSplittingType(t, 2))
		room.InterruptMigration(roomd.Request{}, 1)
		room.Deploy(w.newSplittingType(t, 3))
		require.Equal(t, "a(format=3) created(format=3) existing(format=3) used(format=3)", runCommands(room, ""))
	})
}

func TestRevertOfAnInterruptedMigrationReturnsDescendantsToItsFirstSchema(t *testing.T) {
	w := new(copyWorld)
	room := roomtest.New(t, w.newType())
	runCommands(room, ":a=1 :b=1")
	room.Deploy(w.newSplittingType(t, 2))
	room.InterruptMigration(roomd.Request{}, 1)

	regular := w.newSplittingType(t, 1)
	convertChild, fromSchemas := regular.ChildTypes[0].MigrateStep, []uint32{}
	regular.MigrateStep = nil
	regular.ChildTypes[0].MigrateStep = func(child roomd.Object, step roomd.Step) (string, error) {
		fromSchemas = append(fromSchemas, step.FromSchema)
		return convertChild(child, step)
	}
	require.True(t, room.Revert(regular))
	require.Equal(t, "b=1 a(format=1)", runCommands(room, ""))
	require.Equal(t, []uint32{0}, fromSchemas)
}
