package apitest_test

import (
	"errors"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// BenchmarkTurn times one operation per turn, in rooms with few and many of each resource.
func BenchmarkTurn(b *testing.B) {
	for _, count := range []int{100, 10_000} {
		host, handler := newHost()
		value := make([]byte, 100)
		handler.onOpen = func(root roomd.Object, socket roomd.Socket, request *roomd.Request) error {
			name := request.Subject
			return errors.Join(socket.SetTags(name), root.Storage().Put(name, value), ensurePath(root, name).SetAlarm(root.Now()))
		}
		for index := range count {
			host.RunTurn(newOpenEvent(protocol.SocketID(1+index), protocol.Request{Subject: fmt.Sprint(index), Session: "secret"[:min(index, 6)]}))
		}
		measure := func(name string, socket protocol.SocketID, operation func(root roomd.Object) error) {
			b.Run(fmt.Sprintf("%s/count=%d", name, count), func(b *testing.B) {
				handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return operation(root) }
				b.ReportAllocs()
				for b.Loop() {
					host.Now = host.Now.Add(time.Millisecond)
					host.RunTurn(newFrameEvent(socket, ""))
				}
				require.Empty(b, handler.takeEvents())
			})
		}
		measure("empty", 1, func(roomd.Object) error { return nil })
		measure("session", 2, func(roomd.Object) error { return nil })
		measure("get", 1, func(root roomd.Object) error { return getError(root.Storage().Get("50")) })
		measure("put", 1, func(root roomd.Object) error { return root.Storage().Put("50", value) })
		measure("list-100", 1, func(root roomd.Object) error { return drainSequence(root.Storage().List(roomd.Range{Limit: 100})) })
		measure("list-sockets", 1, func(root roomd.Object) error { return drainSequence(root.ListSockets("")) })
		measure("list-tag", 1, func(root roomd.Object) error { return drainSequence(root.ListSockets("50")) })
		measure("broadcast", 1, func(root roomd.Object) error { return root.Broadcast(roomd.Binary(value)) })
		measure("set-alarm", 1, func(root roomd.Object) error { return root.SetAlarm(root.Now()) })
		measure("create-and-delete-child", 1, func(root roomd.Object) error { return ensurePath(root, "new").Delete() })
	}
}

func drainSequence[T any](sequence iter.Seq2[T, error]) error {
	for _, err := range sequence {
		if err != nil {
			return err
		}
	}
	return nil
}
