package link_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStoresRefuseLinksWithAStoreThatCannotReadTheFormat(t *testing.T) {
	for _, format := range []protocol.Format{protocol.LatestFormat, protocol.LatestFormat + 1} {
		for _, informedStore := range []protocol.NodeID{"dialer", "listener"} {
			world := simenv.NewWorld(1)
			stores := map[protocol.NodeID]*peer{}
			for _, id := range []protocol.NodeID{"dialer", "listener"} {
				identity := protocol.Identity{Cluster: 1, Node: id, Role: protocol.RoleStore, Incarnation: 1}
				stores[id] = &peer{Endpoint: link.NewEndpoint(world.NewProcess(string(id)), identity, nil, slog.New(slog.DiscardHandler))}
			}
			stores[informedStore].SetView(&protocol.View{Cluster: 1, Format: format}, &node.Config{})
			dialer := stores["dialer"]
			_, err := stores["listener"].Listen("listener:1", func(*link.Link) link.Handler { return stores["listener"] })
			require.NoError(t, err)
			dialer.DialNode("listener:1", "listener", protocol.ClassData, dialer)
			world.RunFor(time.Second)
			if format == protocol.LatestFormat {
				require.NoError(t, dialer.closeError)
			} else {
				require.ErrorContains(t, dialer.closeError, "cannot read", informedStore)
			}
		}
	}
}
