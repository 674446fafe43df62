package link_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestOnlyInputThatNoLoopHasBatchedWaitsForThePeriod(t *testing.T) {
	const gateway, host, store = protocol.RoleGateway, protocol.RoleHost, protocol.RoleStore
	for roles, isPrompt := range map[[2]protocol.Role]bool{
		{gateway, host}: false, {host, gateway}: false, {host, store}: false,
		{store, store}: true, {store, host}: true, {host, host}: true,
	} {
		world := simenv.NewWorld(1)
		newPeer := func(name string, role protocol.Role) *peer {
			process := world.NewProcess(name)
			identity := protocol.Identity{Cluster: 1, Node: protocol.NodeID(name), Role: role, Incarnation: hostIncarnation}
			return &peer{process: process, Endpoint: link.NewEndpoint(process, identity, nil, slog.New(slog.DiscardHandler))}
		}
		sender, receiver := newPeer("sender", roles[0]), newPeer("host", roles[1])
		_, err := receiver.Listen(hostAddress, func(*link.Link) link.Handler { return receiver })
		require.NoError(t, err)
		l := sender.Dial(hostAddress, hostIncarnation, protocol.ClassData, sender)
		world.RunFor(10 * time.Millisecond)

		receiver.process.Period = time.Hour
		for range 2 {
			l.Send(&protocol.BlobRelease{})
			world.RunFor(10 * time.Millisecond)
		}
		assert.Equal(t, isPrompt, len(receiver.messages) == 2, "from a %s to a %s", roles[0], roles[1])
		assert.NotEmpty(t, receiver.messages)
	}
}
