package backup

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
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
	erasure, err := client.EraseRoom(t.Context(), "board/a", nil)
	require.NoError(t, err)
	require.Equal(t, []protocol.NodeID{"store"}, erasure.Stores)
	require.False(t, hasData)
}

// connectWithStaleStatus returns a client whose status lists only the node "store". The committed view also has
// the store "joined", on its second page, at the same address. loadStatus is the status of each load of that view.
func connectWithStaleStatus(t *testing.T, loadStatus protocol.Status) (client *Client) {
	const firstKey = protocol.MemberKeyPrefix + "host"
	client = connectToReplyFunc(t, func(message protocol.Message) protocol.Message {
		request, isCommand := message.(*protocol.StoreRequest)
		if !isCommand {
			return &protocol.EraseReply{}
		}
		result := protocol.Result{Status: protocol.StatusOK, Header: &protocol.RoomHeader{Epoch: 1}}
		if request.Command.Operation == protocol.OpLoad {
			member := protocol.Member{ID: "joined", Role: protocol.RoleStore, Address: client.status.Load().Nodes[0].Address}
			if result.Page.More = string(request.Command.Range.Start) <= firstKey; result.Page.More {
				member = protocol.Member{ID: "host", Role: protocol.RoleHost}
			}
			result.Status = loadStatus
			result.Page.Entries = []protocol.Entry{{Key: []byte(protocol.MemberKeyPrefix + member.ID), Value: wire.Append(nil, &protocol.Registration{Member: member})}}
		}
		return &protocol.StoreReply{ID: request.ID, Result: result}
	})
	client.config.Timeout = 2 * time.Second
	return client
}

func TestErasureAsksAStoreThatAStaleStatusLacks(t *testing.T) {
	t.Parallel()
	_, err := connectWithStaleStatus(t, protocol.StatusOK).EraseRoom(t.Context(), "board/a", nil)
	require.ErrorContains(t, err, "store joined may still have the data")
	require.NotContains(t, err.Error(), "store host")
}

func TestErasureFailsWithoutTheCommittedView(t *testing.T) {
	t.Parallel()
	_, err := connectWithStaleStatus(t, protocol.StatusFenced).EraseRoom(t.Context(), "board/a", nil)
	require.ErrorContains(t, err, "read the list of stores from the system shard")
}

func TestErasureCountsEachProcessOfACopiedBackupDirectory(t *testing.T) {
	client := connectToReplyFunc(t, func(protocol.Message) protocol.Message {
		return &protocol.EraseReply{Backups: []protocol.BackupState{
			{Reader: 7, Process: 1, NextErasure: 1, Silence: backupSilenceTimeout},
			{Reader: 7, Process: 2, NextErasure: 6},
		}}
	})
	counts, err := client.awaitBackups(t.Context(), 5, nil)
	require.NoError(t, err)
	require.Equal(t, BackupCounts{ErasedCount: 1, StoppedCount: 1}, counts)
}

func TestErasureKeepsWaitingForABackupWhileNoStoreAnswers(t *testing.T) {
	replies := []protocol.Message{
		&protocol.EraseReply{Backups: []protocol.BackupState{{NextErasure: 5}}},
		&protocol.EraseReply{Error: "the store is starting"},
		&protocol.EraseReply{Backups: []protocol.BackupState{{NextErasure: 6}}},
	}
	client := connectToReplyFunc(t, func(protocol.Message) (reply protocol.Message) {
		reply, replies = replies[0], replies[1:]
		return reply
	})
	counts, err := client.awaitBackups(t.Context(), 5, func(string) {})
	require.NoError(t, err)
	require.Equal(t, BackupCounts{ErasedCount: 1}, counts)
}
