package roomd_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// deleteChildAndConvert is a migration of the root that deletes "child" before it converts anything.
func deleteChildAndConvert(root roomd.Object, _ uint32) error {
	err := must(root.GetChild("child")).Delete()
	for _, socket := range must(collectValues(root.ListSockets(""))) {
		err = errors.Join(err, socket.SetAttachment([]byte("converted")))
	}
	return errors.Join(err, root.Storage().Put("converted", nil))
}

// recordRootKeys returns the keys from which the root's latest instance was constructed.
func recordRootKeys(handler *recorder) *[]string {
	keys := new([]string)
	handler.onNew = func(object roomd.Object) error {
		if object.Path() == "" {
			*keys = listKeys(object, roomd.Range{})
		}
		return nil
	}
	return keys
}

func TestDeleteWithinMigrateRunsNoCloseHandlerOfAnotherObject(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "eve"}))
	deploySchema(host, handler, 1, deleteChildAndConvert, nil)
	instanceKeys := recordRootKeys(handler)
	attachments := map[string]string{}
	handler.onClose = func(_ roomd.Object, socket roomd.Socket) error {
		attachments[socket.Subject()] = string(must(socket.GetAttachment()))
		return nil
	}
	require.Empty(t, host.RunTurn(newCloseEvent(3)).Failure)
	assert.Equal(t, map[string]string{"ann": "", "bob": "", "eve": "converted"}, attachments)
	assert.Equal(t, []string{"converted"}, *instanceKeys)
}

func TestInstanceFromWithinMigrateHandlesNoLaterEvent(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	deploySchema(host, handler, 1, deleteChildAndConvert, nil)
	instanceKeys := recordRootKeys(handler)
	handler.onClose = func(child roomd.Object, _ roomd.Socket) error {
		return getError(roomd.GetInstance[*recorder](must(child.GetParent())))
	}
	require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
	require.Equal(t, []string{"converted"}, *instanceKeys)
}

func TestDeleteWithinNewRunsNoCloseHandlerOfAnotherObject(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	deploySchema(host, handler, 1, func(root roomd.Object, _ uint32) error {
		return must(collectValues(root.ListSockets("")))[0].Close(roomd.CloseTryAgainLater, "reload")
	}, nil)
	handler.onNew = func(root roomd.Object) error { return ensurePath(root, "child").Delete() }
	require.Empty(t, host.RunTurn(newFrameEvent(1, "edit")).Failure)
	require.Equal(t, []string{"/ close ann 1013"}, handler.takeEvents())
}

func TestDeleteWithinMigrateSucceedsWhileADescendantCannotBeMigrated(t *testing.T) {
	for name, event := range map[string]app.Event{"frame": newFrameEvent(3, ""), "close": newCloseEvent(4), "alarm": {Kind: app.EventAlarm}} {
		for _, path := range []string{"", "parent"} {
			t.Run(name+"/"+path, func(t *testing.T) {
				host, handler := newHost()
				openChildSockets(host, handler)
				host.RunTurn(newOpenEvent(4, protocol.Request{Path: strings.TrimPrefix(path+"/obsolete/faulty", "/")}))
				handler.onOpen = func(object roomd.Object, _ roomd.Socket, _ *roomd.Request) error { return object.SetAlarm(host.Now) }
				host.RunTurn(newOpenEvent(3, protocol.Request{Path: path}))
				migrate := func(object roomd.Object, _ uint32) error {
					switch {
					case object.Path() == path:
						return must(object.GetChild("obsolete")).Delete()
					case object.Name() == "faulty":
						return errInjected
					}
					return nil
				}
				deploySchema(host, handler, 1, migrate, migrate)
				host.RunTurn(event)
				runTimers(t, host, 2*time.Minute)
				host.RunTurn(newFrameEvent(3, "edit"))
				require.Equal(t, []string{"/" + path + " alarm 0", "/" + path + " frame edit"}, handler.takeEvents())
				require.Zero(t, host.AlarmTime)
			})
		}
	}
}
