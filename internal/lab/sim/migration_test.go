package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (r countedRoom) dialVersionedRoom() *recordingClient {
	return r.dialTarget("/rooms/versioned/a", "")
}

// versionedHandler sends a constant on open.
type versionedHandler struct{ roomd.BaseHandler }

func (versionedHandler) OnOpen(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	return socket.Send(roomd.Text("opened"))
}

func newVersionedType(schema uint32, migrate func(roomd.Object, uint32) error) *roomd.Type {
	return &roomd.Type{Name: "versioned", Schema: schema, Migrate: migrate, New: func(roomd.Object) (roomd.Handler, error) { return versionedHandler{}, nil }}
}

func TestRoomWithoutAMigratedObjectRunsOnThePreviousSchema(t *testing.T) {
	r := startCountedRoom(t)
	process := r.startCustomHost(t, "host-a", newVersionedType(1, nil))
	r.world.RunFor(time.Second)
	client := r.dialVersionedRoom()
	r.world.RunFor(time.Second)

	next := r.startCustomHost(t, "host-b", newVersionedType(2, func(roomd.Object, uint32) error { return errors.New("injected failure") }))
	r.world.RunFor(200 * time.Millisecond)
	process.Kill()
	r.world.RunFor(3 * time.Second)
	client.Close(protocol.CloseNormal, "")
	r.world.RunFor(time.Second)

	r.startCustomHost(t, "host-c", newVersionedType(1, nil))
	next.Kill()
	r.world.RunFor(3 * time.Second)
	client = r.dialVersionedRoom()
	r.world.RunFor(15 * time.Second)
	require.Equal(t, []string{"opened"}, client.messages, "closeCode=%d", client.closeCode)
}
