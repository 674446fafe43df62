package apitest_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRangesSelectKeysInOrder(t *testing.T) {
	allKeys := []string{"", "a", "a\x00", "ab", "a\xff", "b", "\xff\xff"}
	runInAllModes(t, func(f *fixture) {
		f.runTurn(func(root roomd.Object) {
			for _, key := range allKeys {
				f.NoError(errors.Join(root.Storage().Put(key, nil), ensurePath(root, "child").Storage().Put(key+"child", nil)))
			}
		})
		for keys, expected := range map[roomd.Range][]string{
			{}:                         allKeys,
			{Prefix: "a"}:              {"a", "a\x00", "ab", "a\xff"},
			{Prefix: "\xff"}:           {"\xff\xff"},
			{Start: "a\x00", End: "b"}: {"a\x00", "ab", "a\xff"},
			{Prefix: "a", Start: "ab"}: {"ab", "a\xff"},
			{Start: "b", End: "a"}:     nil,
			{Limit: 2}:                 {"", "a"},
			{Reverse: true, Limit: 2}:  {"\xff\xff", "b"},
			{Reverse: true, End: "ab"}: {"a\x00", "a", ""},
		} {
			f.runTurn(func(root roomd.Object) { f.Equal(expected, listKeys(root, keys), "%#v", keys) })
		}
		f.runTurn(func(root roomd.Object) {
			f.NoError(errors.Join(root.Storage().DeleteRange(roomd.Range{Prefix: "a"}), root.Storage().Delete("b")))
			f.ErrorContains(root.Storage().DeleteRange(roomd.Range{Limit: 1}), "Limit")
		})
		f.runTurn(func(root roomd.Object) {
			f.Equal([]string{"", "\xff\xff"}, listKeys(root, roomd.Range{}))
			f.NotNil(must(root.Storage().Get("")), "an empty value exists")
			f.Nil(must(root.Storage().Get("b")))
			f.NoError(root.Storage().DeleteRange(roomd.Range{}))
		})
		f.runTurn(func(root roomd.Object) {
			f.Empty(listKeys(root, roomd.Range{}))
			f.Len(listKeys(ensurePath(root, "child"), roomd.Range{}), len(allKeys))
		})
	})
}

func TestSmallRoomWakesInOneLoadAndMovesInNone(t *testing.T) {
	host, handler := newHost()
	handler.onFrame = func(root roomd.Object, socket roomd.Socket) error {
		child := ensurePath(root, "a", "b")
		key := fmt.Sprint(len(listKeys(child, roomd.Range{Reverse: true})))
		return errors.Join(child.Storage().Put(key, make([]byte, 10<<10)), child.SetAlarm(root.Now()), socket.SetTags(key))
	}
	host.RunTurn(newOpenEvent(1, protocol.Request{Session: "secret"}))
	host.RunTurn(newFrameEvent(1, ""))
	host.MoveRoom()
	host.RunTurn(newFrameEvent(1, ""))
	require.Zero(t, host.Store.LoadCount)
	host.ReloadRoom()
	host.RunTurn(newFrameEvent(1, ""))
	require.Equal(t, 1, host.Store.LoadCount)
	require.Empty(t, handler.takeEvents())
}

func TestMigrationRunsOncePerObjectOnFirstUse(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		client := f.Connect()
		f.runTurn(func(root roomd.Object) { ensurePath(root, "old") })
		upgraded, childFailure := f.newType(), errInjected
		upgraded.Schema = 2
		upgraded.Migrate = func(object roomd.Object, fromSchema uint32) error {
			f.recordEvent(object, "migrate from %d", fromSchema)
			return object.Storage().Put(fmt.Sprint(len(listKeys(object, roomd.Range{}))), nil)
		}
		upgraded.ChildTypes[0].Migrate = func(object roomd.Object, fromSchema uint32) error {
			return errors.Join(upgraded.Migrate(object, fromSchema), childFailure)
		}
		f.Deploy(upgraded)
		client.SendText("1")
		client.SendText("2")
		f.runTurn(func(root roomd.Object) { ensurePath(root, "new") })
		f.requireEvents("/ migrate from 0", "/ frame 1", "/ frame 2")

		f.ErrorIs(f.tryTurn(func(root roomd.Object) error {
			f.Error(getError(root.GetChild("old")))
			return nil
		}), errInjected, "a partial migration must not commit, even if its error is ignored")
		childFailure = nil
		for range 2 {
			f.runTurn(func(root roomd.Object) { f.Equal([]string{"0"}, listKeys(ensurePath(root, "old"), roomd.Range{})) })
		}

		f.Deploy(f.newType())
		f.ErrorContains(f.tryTurn(func(roomd.Object) error { return nil }), "stored schema 2 is above the type's Schema 0")
	})
}
