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

// After the move, each answer lets the editors' gateway replay more frames, which must overtake the stream's end within the handoff.
// See journal/bugs/slow-closes-throttle-editors-of-another-gateway.md.
func TestMoveDuringSlowClosesKeepsTheEditorsOfAnotherGateway(t *testing.T) {
	t.Parallel()
	for _, closeCost := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond} {
		s := startSlowCloseScenario(t, closeCost)
		editors := s.endStreamOfViewers(int(25*time.Second/closeCost), 150)
		s.addSlowCloseHost("successor", closeCost)
		s.world.RunFor(3 * time.Second)
		moveError := errors.New("the move has not finished")
		for period := range 40 {
			for index, editor := range editors {
				require.Zero(t, editor.closeCode, "editor %d beside closes of %v: %s", index, closeCost, editor.closeReason)
				editor.sendFrames(1, 0)
			}
			if period == 10 {
				request := admin.MoveRequest{Room: "burst/a", Target: "successor"}
				admin.Start(s.cluster.operator, admin.Move, request, 2*time.Second, func(_ admin.MoveResult, err error) { moveError = err })
			}
			s.world.RunFor(250 * time.Millisecond)
		}
		require.NoError(t, moveError)
		for _, editor := range editors {
			require.Greater(t, len(editor.messages), 30, "the replies to 40 frames beside closes of %v", closeCost)
			editor.requireOrderedReplies(t)
		}
	}
}

func (s *burstScenario) dialClients(gatewayIndex, count int) (clients []*burstClient) {
	s.gatewayIndex = gatewayIndex
	for range count {
		clients = append(clients, &burstClient{recordingClient: s.dialTarget("/rooms/burst/a", "")})
	}
	s.world.RunFor(2 * time.Second)
	return clients
}
