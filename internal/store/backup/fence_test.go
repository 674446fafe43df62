package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/systemroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// systemRoomHeader encodes the start of the system room's header.
type systemRoomHeader struct{ version protocol.ViewVersion }

func (h *systemRoomHeader) VisitFields(c *wire.Codec) {
	recordFormat, cluster := uint32(1), protocol.ClusterID(1)
	wire.Uint(c, &recordFormat)
	wire.Fixed64(c, &cluster)
	wire.Uint(c, &h.version)
}

func TestRepeatedCommandTreatsAnUnlistedHostAsRemovedOnlyInTheCommittedView(t *testing.T) {
	const committedView = 7
	hostState := wire.Append(nil, &protocol.HostState{LastRestore: protocol.RestoreRecord{Writer: 1, Epoch: 2, ReplacedOwner: 3}})
	for name, header := range map[string]*protocol.RoomHeader{
		"released":    {Epoch: 2, Metadata: protocol.RoomMetadata{HostState: hostState}},
		"interrupted": {Epoch: 2, Owner: 1, OwnerView: protocol.NewRestoreTransfer(1).View},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := connectToReplyFunc(t, func(message protocol.Message) protocol.Message {
				request, isCommand := message.(*protocol.StoreRequest)
				if !isCommand { // The client sends a LeaderQuery if a reply is slow.
					return nil
				}
				result := protocol.Result{Status: protocol.StatusOK, Header: &protocol.RoomHeader{Epoch: 1}}
				result.Page.Entries = []protocol.Entry{{Key: []byte(systemroom.HeaderKey), Value: wire.Append(nil, &systemRoomHeader{committedView})}}
				return &protocol.StoreReply{ID: request.ID, Result: result}
			})
			client.config.Timeout = 2 * time.Second
			writer := roomWriter{restorer: client.newRestorer(RestoreOptions{}, chooseAbortEpoch), id: "board/a", header: header}
			client.status.Load().View = committedView - 1
			require.ErrorContains(t, writer.fenceEarlierOwners(t.Context()), "no controller reports view 7")
			client.status.Load().View = committedView
			require.NoError(t, writer.fenceEarlierOwners(t.Context()))
		})
	}
}
