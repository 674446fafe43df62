package backup

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// connectWithReusedAddress returns a client whose status lists the node "stopped" at the address of the node "store".
func connectWithReusedAddress(t *testing.T, role protocol.Role) *Client {
	client := connectToReplyFunc(t, func(message protocol.Message) protocol.Message {
		switch request := message.(type) {
		case *protocol.StoreRequest:
			return &protocol.StoreReply{ID: request.ID, Result: protocol.Result{Status: protocol.StatusOK, Header: &protocol.RoomHeader{Epoch: 1}}}
		case *protocol.EraseRequest:
			return &protocol.EraseReply{}
		case *protocol.ExportRequest:
			return &protocol.ExportReply{IsLast: true}
		case *protocol.Fence:
			return request
		default:
			return nil
		}
	})
	client.config.Timeout = 2 * time.Second
	status := *client.status.Load()
	status.Nodes = append(status.Nodes, admin.NodeStatus{ID: "stopped", Role: role, Address: status.Nodes[0].Address})
	client.adoptStatus(&status)
	return client
}

const reusedAddressError = `this node is "store", not "stopped"`

func TestErasureIsNotConfirmedByTheNodeThatTookAStoresAddress(t *testing.T) {
	client := connectWithReusedAddress(t, protocol.RoleStore)
	_, err := client.EraseRoom(t.Context(), "board/a", nil)
	require.ErrorContains(t, err, "store stopped may still have the data")
	require.ErrorContains(t, err, reusedAddressError)
}

func TestBackupDoesNotReadTheNodeThatTookTheLeadersAddress(t *testing.T) {
	client := connectWithReusedAddress(t, protocol.RoleStore)
	client.status.Load().Shards[1].Leader = "stopped"
	_, err := client.WriteBackup(t.Context(), new(bytes.Buffer))
	require.ErrorContains(t, err, reusedAddressError)
}

func TestFenceIsNotConfirmedByTheNodeThatTookAHostsAddress(t *testing.T) {
	client := connectWithReusedAddress(t, protocol.RoleHost)
	writer := roomWriter{restorer: client.newRestorer(RestoreOptions{}, chooseAbortEpoch), id: "board/a"}
	require.ErrorContains(t, writer.fenceHosts(t.Context(), 0, 2, func(admin.NodeStatus) bool { return true }), reusedAddressError)
}
