package backup

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestReaderLeavesASilentStoreForTheNewLeader(t *testing.T) {
	successor := connectToNamedReplyFunc(t, "successor", func(protocol.Message) protocol.Message {
		return &protocol.ExportReply{IsLast: true, Summaries: []protocol.RoomSummary{{Room: "board/a"}}}
	})
	successorAddress := successor.status.Load().Nodes[0].Address
	var client atomic.Pointer[Client]
	client.Store(connectToReplyFunc(t, func(message protocol.Message) protocol.Message {
		if _, isExport := message.(*protocol.ExportRequest); !isExport {
			return nil
		}
		status := *client.Load().status.Load()
		status.Nodes = append(slices.Clip(status.Nodes), admin.NodeStatus{ID: "successor", Role: protocol.RoleStore, Address: successorAddress})
		status.Shards = slices.Clone(status.Shards)
		status.Shards[1].Leader = "successor"
		client.Load().status.Store(&status)
		return nil
	}))
	list, err := client.Load().ListRooms(t.Context(), "", "", 10)
	require.NoError(t, err)
	require.Equal(t, []protocol.RoomID{"board/a"}, list.Rooms)
}

func TestFollowWithoutACursorOutlastsTheTimeout(t *testing.T) {
	for name, availableCount := range map[string]int32{"cursor": 0, "list": 1} {
		t.Run(name, func(t *testing.T) {
			var requestCount, failureCount atomic.Int32
			client := connectToReplyFunc(t, func(protocol.Message) protocol.Message {
				if requestCount.Add(1) > availableCount && failureCount.Load() < 2 {
					return &protocol.ExportReply{Error: "injected failure"}
				}
				return &protocol.ExportReply{IsLast: true, Changes: new(protocol.ChangeReply)}
			})
			client.config.Timeout = 200 * time.Millisecond
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			errReceivedCursor := errors.New("received a cursor")
			require.ErrorIs(t, client.ReadChanges(ctx, ChangeOptions{
				Follow:    true,
				OnChanges: func([]protocol.RoomChange) error { return nil },
				OnCursor:  func(Cursor) error { return errReceivedCursor },
				OnFailure: func(error) { failureCount.Add(1) },
			}), errReceivedCursor)
		})
	}
}
