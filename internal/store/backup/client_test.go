package backup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRefusedProcessWithAStoresIDIsNeverContacted(t *testing.T) {
	refused := connectToReplyFunc(t, func(protocol.Message) protocol.Message {
		return &protocol.ExportReply{Error: "the process belongs to another cluster"}
	}).status.Load().Nodes[0]
	refused.State = admin.NodeJoining
	client := connectToReplyFunc(t, func(protocol.Message) protocol.Message {
		return &protocol.ExportReply{IsLast: true, Summaries: []protocol.RoomSummary{{Room: "board/a"}}}
	})
	client.config.Timeout = 10 * time.Second
	client.editStatus(func(status *admin.Status) { status.Nodes = slices.Concat([]admin.NodeStatus{refused}, status.Nodes) })
	list, err := client.ListRooms(t.Context(), "", "", 10)
	require.NoError(t, err)
	require.Equal(t, []protocol.RoomID{"board/a"}, list.Rooms)
}
