package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

func TestFastSendersAndAStreamEndCloseNoEditorOfAThirdGateway(t *testing.T) {
	t.Parallel()
	s := startSlowCloseCluster(t, 3, 40*time.Millisecond)
	s.dialClients(2, 300)
	editors, sender := s.dialClients(1, 50), s.joinRoom(0)
	s.cluster.findMachine("gateway-2").killProcess()
	sender.sendFrames(1000, 20*time.Millisecond)
	s.runEditors(500*time.Millisecond, editors...)
}

// See journal/bugs/gateway-restart-closes-editors-of-another-gateway.md.
func TestSlowClosesOnSeveralGatewaysCloseNoEditorOfAMovingRoom(t *testing.T) {
	t.Parallel()
	if knownissue.ExpectFailure(t, `editor \d+: overload`) {
		return
	}
	const gatewayCount, closeCost = 4, 150 * time.Millisecond
	s := startSlowCloseCluster(t, gatewayCount, closeCost)
	var viewers, editors []*burstClient
	for index := range gatewayCount {
		viewers = append(viewers, s.dialClients(index, 50)...)
		editors = append(editors, s.dialClients(index, 6)...)
	}
	s.addSlowCloseHost("successor", closeCost)
	for _, viewer := range viewers {
		viewer.Conn().Abort()
	}
	moveError := errors.New("the move has not finished")
	for period := range 12 {
		for index, editor := range editors {
			require.Zero(t, editor.closeCode, "editor %d: %s", index, editor.closeReason)
			editor.sendFrames(1, 0)
		}
		if period == 2 {
			request := admin.MoveRequest{Room: "burst/a", Target: "successor"}
			admin.Start(s.cluster.operator, admin.Move, request, 5*time.Second, func(_ admin.MoveResult, err error) { moveError = err })
		}
		s.world.RunFor(time.Second)
	}
	require.NoError(t, moveError)
}

func (s *burstScenario) dialClients(gatewayIndex, count int) (clients []*burstClient) {
	s.gatewayIndex = gatewayIndex
	for range count {
		clients = append(clients, &burstClient{recordingClient: s.dialTarget("/rooms/burst/a", "")})
	}
	s.world.RunFor(2 * time.Second)
	return clients
}
