package apitest_test

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestMigrateAboveTheTurnSizeNamesMigrateStep(t *testing.T) {
	f := newFixture(t)
	value := make([]byte, 64<<10)
	for index := range roomd.MaxTurnSize * 5 / 4 / len(value) {
		f.runTurn(func(root roomd.Object) { f.NoError(root.Storage().Put(strconv.Itoa(index), value)) })
	}
	convertedValue := bytes.Repeat([]byte{1}, len(value))
	roomType := f.newType()
	roomType.Schema = 1
	roomType.Migrate = func(root roomd.Object, _ uint32) error {
		for _, key := range listKeys(root, roomd.Range{}) {
			_ = root.Storage().Put(key, convertedValue)
		}
		return nil
	}
	f.Deploy(roomType)
	f.ErrorContains(f.tryTurn(func(roomd.Object) error { return nil }), "maximum is 16777216; replace Type.Migrate with Type.MigrateStep")

	roomType = f.newType()
	roomType.Schema = 1
	roomType.MigrateStep = func(root roomd.Object, step roomd.Step) (string, error) {
		return step.ConvertValues(root.Storage(), "", func(roomd.Entry) ([]byte, error) { return convertedValue, nil })
	}
	f.Deploy(roomType)
	f.runTurn(func(root roomd.Object) {
		for entry, err := range root.Storage().List(roomd.Range{}) {
			f.NoError(err)
			f.True(bytes.Equal(convertedValue, entry.Value), entry.Key)
		}
	})
}

func TestStepsShareOneTurnBelowFormat6(t *testing.T) {
	for format, expectedTurnCount := range map[protocol.Format]int{protocol.FormatEpochPrefixes: 1, protocol.Format6: 3} {
		host, handler := newHost()
		host.Format = format
		handler.onRequest = func(roomd.Object, *roomd.Request) (roomd.Response, error) { return roomd.Response{}, nil }
		host.RunTurn(newRequestEvent())
		var cursors []string
		host.Application = must(roomd.NewApplication(&roomd.Type{
			Name: host.Application.RoomTypes()[0].Name, Schema: 1, New: func(roomd.Object) (roomd.Handler, error) { return handler, nil },
			MigrateStep: func(_ roomd.Object, step roomd.Step) (string, error) {
				cursors = append(cursors, step.Cursor)
				return map[string]string{"": "a", "a": "b"}[step.Cursor], nil
			},
		}))
		host.CrashRoom()
		event, turnCount := newRequestEvent(), 0
		for effects := host.RunSingleTurn(event); effects.Repeat; effects = host.RunSingleTurn(event) {
			if event.PrepareRepetition(effects); effects.HasConversionStep {
				turnCount++
			}
		}
		require.Equal(t, []string{"", "a", "b"}, cursors)
		require.Equal(t, expectedTurnCount, turnCount)
	}
}

func TestTypeCanRevertOnlyIfEachMigrationHasARevertStep(t *testing.T) {
	runStep := func(roomd.Object, roomd.Step) (string, error) { return "", nil }
	migrate := func(roomd.Object, uint32) error { return nil }
	for index, test := range []struct {
		root, child roomd.Type
		canRevert   bool
	}{
		{},
		{root: roomd.Type{RevertStep: runStep}, canRevert: true},
		{child: roomd.Type{Migrate: migrate, RevertStep: runStep}, canRevert: true},
		{root: roomd.Type{MigrateStep: runStep}, child: roomd.Type{RevertStep: runStep}},
		{root: roomd.Type{RevertStep: runStep}, child: roomd.Type{Migrate: migrate}},
	} {
		test.root.Name, test.child.Name, test.root.ChildTypes = "root", "child", []*roomd.Type{&test.child}
		test.root.New = func(roomd.Object) (roomd.Handler, error) { return roomd.BaseHandler{}, nil }
		test.child.New = test.root.New
		require.Equal(t, test.canRevert, must(roomd.NewApplication(&test.root)).RoomTypes()[0].Settings.Decode().CanRevert, index)

		test.child.Migrate, test.child.MigrateStep = migrate, runStep
		_, err := roomd.NewApplication(&test.root)
		require.ErrorContains(t, err, `type "child" has both Migrate and MigrateStep`)
	}
}
