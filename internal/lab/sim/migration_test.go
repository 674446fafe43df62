package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func (r countedRoom) dialVersionedRoom() *recordingClient {
	client := new(recordingClient)
	options := websocket.DialOptions{Address: r.cluster.listAddresses(protocol.RoleGateway)[r.gatewayIndex], Target: "/rooms/versioned/a"}
	client.Client = websocket.Dial(r.clientProcess, options, client)
	return client
}

// startHostOfType starts a host that has only roomType.
func (r countedRoom) startHostOfType(t *testing.T, name string, roomType *roomd.Type) *simenv.Process {
	process := r.world.NewProcess(name)
	config := node.Config{
		ID: protocol.NodeID(name), ListenAddress: name + ":7000", AdvertiseAddress: name + ":7000", Machine: name,
		Controllers: r.cluster.listAddresses(protocol.RoleController), Logger: r.logger.With("node", name),
	}
	t.Cleanup(must(host.Start(process, host.Config{Config: config, Application: must(app.New(roomType)), IdleTimeout: r.cluster.shape.idleTimeout})).Close)
	return process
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
	process := r.startHostOfType(t, "host-a", newVersionedType(1, nil))
	r.world.RunFor(time.Second)
	client := r.dialVersionedRoom()
	r.world.RunFor(time.Second)

	next := r.startHostOfType(t, "host-b", newVersionedType(2, func(roomd.Object, uint32) error { return errors.New("injected failure") }))
	r.world.RunFor(200 * time.Millisecond)
	process.Kill()
	r.world.RunFor(3 * time.Second)
	client.Close(protocol.CloseNormal, "")
	r.world.RunFor(time.Second)

	r.startHostOfType(t, "host-c", newVersionedType(1, nil))
	next.Kill()
	r.world.RunFor(3 * time.Second)
	client = r.dialVersionedRoom()
	r.world.RunFor(15 * time.Second)
	require.Equal(t, []string{"opened"}, client.messages, "closeCode=%d", client.closeCode)
}
