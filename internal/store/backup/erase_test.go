package backup

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// replyFunc is a store that answers each request with the function's result, unless that is nil. It runs on the loop.
type replyFunc func(protocol.Message) protocol.Message

func (f replyFunc) OnMessage(l *link.Link, request protocol.Message) {
	if reply := f(request); reply != nil {
		l.Send(reply)
	}
}

func (replyFunc) OnClose(*link.Link, error) {}

func connectToReplyFunc(t *testing.T, store replyFunc) *Client {
	return connectToNamedReplyFunc(t, "store", store)
}

func connectToNamedReplyFunc(t *testing.T, id protocol.NodeID, store replyFunc) *Client {
	return connectToMock(t, func(loop env.Loop) (string, error) {
		server := link.NewEndpoint(loop, protocol.Identity{Node: id, Role: protocol.RoleStore}, nil, slog.New(slog.DiscardHandler))
		listener, err := server.Listen("127.0.0.1:0", func(*link.Link) link.Handler { return store })
		if err != nil {
			return "", err
		}
		return listener.Addr(), nil
	})
}

func TestErasureIsRepeatedForAStoreThatHasSinceReceivedACopy(t *testing.T) {
	const expectedCopyCount = 2
	var copyCount uint64
	hasData := true
	client := connectToReplyFunc(t, func(message protocol.Message) protocol.Message {
		switch request := message.(type) {
		case *protocol.StoreRequest:
			return &protocol.StoreReply{ID: request.ID, Result: protocol.Result{Status: protocol.StatusOK, Header: &protocol.RoomHeader{Epoch: 1}}}
		case *protocol.EraseRequest:
			reply := &protocol.EraseReply{CopyCount: copyCount}
			if hasData = copyCount < expectedCopyCount; hasData {
				copyCount++
			}
			return reply
		default:
			return nil
		}
	})
	stores, err := client.EraseRoom(t.Context(), "board/a")
	require.NoError(t, err)
	require.Equal(t, []protocol.NodeID{"store"}, stores)
	require.False(t, hasData)
}
