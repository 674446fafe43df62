package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

type closeCodeRecorder struct {
	roomd.BaseHandler
	codes []int
}

func (r *closeCodeRecorder) OnClose(_ roomd.Object, _ roomd.Socket, status roomd.CloseStatus) error {
	r.codes = append(r.codes, status.Code)
	return nil
}

func TestLostConnectionKeepsItsCloseCodeIfItsSessionResumesFirst(t *testing.T) {
	r, recorder := startCountedRoom(t), new(closeCodeRecorder)
	r.startCustomHost(t, "custom", &roomd.Type{Name: "closes", New: func(roomd.Object) (roomd.Handler, error) { return recorder, nil }})
	r.world.RunFor(time.Second)
	client := r.dialTarget("/rooms/closes/a", "roomd.v1")
	r.world.RunFor(time.Second)

	// The blocked link delays the end of the stream, as a wait for a permit does.
	r.world.Network.SetBlocked("gateway-0", "custom", true)
	client.Conn().Abort()
	r.world.RunFor(20 * time.Millisecond)
	r.gatewayIndex = 1
	r.dialTarget("/rooms/closes/a?roomd_session="+decodeFirstWelcome(t, client.messages).Session, "roomd.v1")
	r.world.RunFor(100 * time.Millisecond)
	r.world.Network.SetBlocked("gateway-0", "custom", false)
	r.world.RunFor(5 * time.Second)
	require.Equal(t, []int{int(protocol.CloseAbnormal)}, recorder.codes)
}
