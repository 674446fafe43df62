package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
)

func TestMoveCarriesTheValueOfASocketWithoutAGateway(t *testing.T) {
	r := startCountedRoom(t)
	r.startCustomHost(t, "first", newCursorType("cursors"))
	r.startCustomHost(t, "second", newCursorType("cursors"))
	r.world.RunFor(time.Second)
	sender := r.dialTarget("/rooms/cursors/a", "")
	r.world.RunFor(time.Second)
	sender.Send([]byte("cursor 1"), false)
	r.world.RunFor(time.Second)
	r.cluster.findMachine("gateway-0").killProcess()
	r.world.RunFor(time.Second)
	hasMoved := false
	admin.Start(r.cluster.operator, admin.Move, admin.MoveRequest{Room: "cursors/a"}, time.Second, func(_ admin.MoveResult, err error) { hasMoved = err == nil })
	r.world.RunFor(time.Second)
	require.True(t, hasMoved)
	r.gatewayIndex = 1
	viewer := r.dialTarget("/rooms/cursors/a", "")
	r.world.RunFor(40 * time.Second)
	require.Equal(t, []string{"cursor 1", "left cursor 1"}, viewer.messages)
}
