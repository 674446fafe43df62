package sim

import (
	"testing"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func (r countedRoom) dialTarget(target, subprotocolName string) *recordingClient {
	client := new(recordingClient)
	options := websocket.DialOptions{Address: r.cluster.listAddresses(protocol.RoleGateway)[r.gatewayIndex], Target: target, Subprotocol: subprotocolName}
	client.Client = websocket.Dial(r.clientProcess, options, client)
	return client
}

// startCustomHost starts a host that has only roomType.
func (r countedRoom) startCustomHost(t *testing.T, name string, roomType *roomd.Type) *simenv.Process {
	process := r.world.NewProcess(name)
	config := node.Config{
		ID: protocol.NodeID(name), ListenAddress: name + ":7000", AdvertiseAddress: name + ":7000", Machine: name,
		Controllers: r.cluster.listAddresses(protocol.RoleController), Logger: r.logger.With("node", name),
	}
	registerCleanup(t, must(host.Start(process, host.Config{Config: config, Application: must(roomd.NewApplication(roomType)), IdleTimeout: r.cluster.shape.idleTimeout})).Close)
	return process
}
