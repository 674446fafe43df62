package cli_test

import (
	"encoding/json"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// cutOffController becomes a standby that hears no host once it has aborted a rollout. It belongs to its loop.
type cutOffController struct{ greeting protocol.AdminGreeting }

func (c *cutOffController) OnMessage(l *link.Link, message protocol.Message) {
	var result any = admin.Status{}
	if message.(*protocol.AdminRequest).Method == admin.AbortRollout.Name {
		result = admin.Rollout{Build: "canary"}
		c.greeting.StandbyReason = "it is cut off"
	}
	body, _ := json.Marshal(result)
	l.Send(&protocol.AdminReply{Body: body})
}

func (*cutOffController) OnClose(*link.Link, error) {}

// startMockController returns the address of a controller that sends greeting on each link, and then uses controller as its handler.
func startMockController(t *testing.T, controller link.Handler, greeting *protocol.AdminGreeting) string {
	loop, err := reactor.Start()
	require.NoError(t, err)
	t.Cleanup(func() { loop.Stop() })
	addresses := make(chan string, 1)
	loop.Post(func() {
		defer close(addresses)
		endpoint := link.NewEndpoint(loop, protocol.Identity{Node: "controller", Role: protocol.RoleController}, nil, slog.New(slog.DiscardHandler))
		if listener, err := endpoint.Listen("127.0.0.1:0", func(l *link.Link) link.Handler {
			l.Send(greeting)
			return controller
		}); err == nil {
			addresses <- listener.Addr()
		}
	})
	address, isListening := <-addresses
	require.True(t, isListening)
	return address
}

func TestRolloutAbortDoesNotTrustTheRoomCountsOfAStandby(t *testing.T) {
	controller := new(cutOffController)
	address := startMockController(t, controller, &controller.greeting)

	output, exitCode := runCommand(t, "rollout", "abort", "--controllers", address, "--timeout=2s")
	require.Equal(t, 1, exitCode, output)
	require.NotContains(t, output, "Its hosts have no rooms")
	require.Contains(t, output, "is not active: it is cut off")
}

// scriptedController is active, and reports each of canaryReports in turn, and then repeats the last. It belongs to its loop.
type scriptedController struct{ canaryReports []admin.NodeStatus }

func (c *scriptedController) OnMessage(l *link.Link, message protocol.Message) {
	var result any = admin.Rollout{Build: "canary"}
	if message.(*protocol.AdminRequest).Method == admin.GetStatus.Name {
		canary := c.canaryReports[0]
		canary.ID, canary.Role, canary.Build, canary.IsCanary = "canary-0", protocol.RoleHost, "canary", true
		result = admin.Status{IsActive: true, Nodes: []admin.NodeStatus{
			canary,
			{ID: "host-0", Role: protocol.RoleHost, Build: "regular", State: admin.NodeDown},
			{ID: "gateway-0", Role: protocol.RoleGateway, Build: "canary", State: admin.NodeActive, RoomCount: 1},
		}}
		if len(c.canaryReports) > 1 {
			c.canaryReports = c.canaryReports[1:]
		}
	}
	body, _ := json.Marshal(result)
	l.Send(&protocol.AdminReply{Body: body})
}

func (*scriptedController) OnClose(*link.Link, error) {}

func TestRolloutAbortFailsIfACanaryHostStaysDown(t *testing.T) {
	controller := &scriptedController{[]admin.NodeStatus{{State: admin.NodeDown}}}
	address := startMockController(t, controller, new(protocol.AdminGreeting))
	output, exitCode := runCommand(t, "rollout", "abort", "--controllers", address, "--timeout=2s")
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, `host "canary-0" is still down`)
}

func TestRolloutAbortSucceedsOnceASilentCanaryHostIsRemoved(t *testing.T) {
	controller := &scriptedController{[]admin.NodeStatus{{State: admin.NodeDegraded, RoomCount: 1}, {State: admin.NodeDown}, {State: admin.NodeRemoved}}}
	address := startMockController(t, controller, new(protocol.AdminGreeting))
	output, exitCode := runCommand(t, "rollout", "abort", "--controllers", address, "--timeout=1m")
	require.Zero(t, exitCode, output)
	require.Contains(t, output, "Its hosts have no rooms")
}

func TestRolloutAbortSaysThatItWaitsForARegularHost(t *testing.T) {
	controller := &scriptedController{[]admin.NodeStatus{{State: admin.NodeActive, RoomCount: 1}, {State: admin.NodeActive}}}
	address := startMockController(t, controller, new(protocol.AdminGreeting))
	output, exitCode := runCommand(t, "rollout", "abort", "--controllers", address, "--timeout=1m")
	require.Zero(t, exitCode, output)
	require.Contains(t, output, "Waiting for a regular host")
}
