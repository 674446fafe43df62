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

func TestRolloutAbortDoesNotTrustTheRoomCountsOfAStandby(t *testing.T) {
	loop, err := reactor.Start()
	require.NoError(t, err)
	defer loop.Stop()
	addresses := make(chan string, 1)
	loop.Post(func() {
		defer close(addresses)
		controller := new(cutOffController)
		endpoint := link.NewEndpoint(loop, protocol.Identity{Node: "controller", Role: protocol.RoleController}, nil, slog.New(slog.DiscardHandler))
		if listener, err := endpoint.Listen("127.0.0.1:0", func(l *link.Link) link.Handler {
			l.Send(&controller.greeting)
			return controller
		}); err == nil {
			addresses <- listener.Addr()
		}
	})
	address, isListening := <-addresses
	require.True(t, isListening)

	output, exitCode := runCommand(t, "rollout", "abort", "--controllers", address, "--timeout=2s")
	require.Equal(t, 1, exitCode, output)
	require.NotContains(t, output, "Its hosts have no rooms")
	require.Contains(t, output, "is not active: it is cut off")
}
