package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startDelayedRedirect moves a room from host-0 to host-1, and holds the redirect for its only socket.
// A blocked route stands for TCP's retransmission timeouts, so no relay may avoid it.
func startDelayedRedirect(t *testing.T) (r countedRoom, client *recordingClient, deliverRedirect func()) {
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 3, gatewayCount: 1, disablesRelaying: true})
	r = countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	client = r.dialClient("")
	r.world.RunFor(time.Second)
	for _, host := range []protocol.NodeID{"host-2", "host-1", "host-0"} { // establishes the links
		r.moveRoom(t, host)
		r.world.RunFor(time.Second)
	}
	r.world.Network.SetBlocked("host-0", "gateway-0", true)
	client.Send([]byte(`{"op":"put","id":1,"key":"k","value":1}`), false)
	r.world.RunFor(50 * time.Millisecond)
	r.moveRoom(t, "host-1")
	client.Send([]byte(`{"op":"put","id":2,"key":"k","value":2}`), false)
	return r, client, func() { r.world.Network.SetBlocked("host-0", "gateway-0", false) }
}

func (r countedRoom) moveRoom(t *testing.T, target protocol.NodeID) {
	isDone := false
	admin.Start(r.cluster.operator, admin.Move, admin.MoveRequest{Room: "whiteboard/a", Target: target}, time.Second, func(_ admin.MoveResult, err error) {
		require.NoError(t, err)
		isDone = true
	})
	require.True(t, r.world.RunUntil(time.Second, func() bool { return isDone }))
}

func (r countedRoom) delayStoreRequests(host string, delay time.Duration) {
	for _, store := range r.cluster.listMachines(protocol.RoleStore) {
		r.world.Network.SetLatency(host, store.name, simenv.Latency{Min: delay, Max: delay})
	}
}

func (r countedRoom) requireSecondAck(t *testing.T, client *recordingClient) {
	r.world.RunUntil(5*time.Second, func() bool { return client.closeCode != 0 })
	require.Zero(t, client.closeCode, client.closeReason)
	isSecondAck := func(message string) bool { return strings.Contains(message, `"type":"ack","id":2`) }
	require.True(t, slices.ContainsFunc(client.messages, isSecondAck), fmt.Sprint(client.messages))
}

// The redirect names a host that has since passed the room on, and that is slow to reach the store.
func TestFormerOwnerRedirectsALateAttachWithoutTheStore(t *testing.T) {
	t.Parallel()
	r, client, deliverRedirect := startDelayedRedirect(t)
	r.moveRoom(t, "host-2")
	r.world.RunFor(800 * time.Millisecond)
	r.delayStoreRequests("host-1", 1150*time.Millisecond)
	deliverRedirect()
	r.requireSecondAck(t, client)
}

// The handoff lasts 1.6 s, and the socket is never without output for 2 s. The second ack takes 2.2 s.
func TestSlowCommitAfterASlowHandoffClosesNoSocket(t *testing.T) {
	t.Parallel()
	r, client, deliverRedirect := startDelayedRedirect(t)
	r.world.RunFor(850 * time.Millisecond)
	r.world.Network.SetBlocked("gateway-0", "host-1", true)
	deliverRedirect()
	r.world.RunFor(700 * time.Millisecond)
	r.delayStoreRequests("host-1", 600*time.Millisecond)
	r.world.Network.SetBlocked("gateway-0", "host-1", false)
	r.requireSecondAck(t, client)
}
