package host

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// reportRelease6 lowers the cluster's format, and rewrites the later handshakes of h to state that of release 0.6.0.
func (c *testCluster) reportRelease6(h *testHost) {
	view := *c.controller.View().View
	view.Version, view.Format = view.Version+1, protocol.Format6
	c.controller.SetView(&view)
	c.RunFor(10 * time.Millisecond)
	hello := wire.Append(nil, &protocol.Hello{
		MinVersion: protocol.MinVersion, MaxVersion: protocol.Version, Class: protocol.ClassData, LatestFormat: protocol.LatestFormat,
		Sender: protocol.Identity{Cluster: 1, Node: h.config.ID, Role: protocol.RoleHost, Incarnation: h.agent.Incarnation()},
	})
	c.Network.Tap = func(_, _ *simenv.Process) (toListener, toDialer func([]byte)) {
		return nil, func(data []byte) {
			if index := bytes.Index(data, hello); index >= 0 {
				data[index+len(hello)-1] = byte(protocol.Format6)
			}
		}
	}
}

func TestSourceMigrationDoesNotWaitForAHostOfRelease6(t *testing.T) {
	for name, isOwned := range map[string]bool{"idle source": false, "source on that host": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			targetHost, oldHost, g := c.addHost(Config{}), c.addHost(Config{}), c.addGateway()
			var source protocol.RoomID
			for index := 0; source == "" || targetHost.agent.View().PlaceRoom(source, 0).ID != oldHost.config.ID; index++ {
				source = protocol.RoomID(fmt.Sprint("counter/", index))
			}
			g.join(testRoom, targetHost)
			if isOwned {
				g.join(source, oldHost)
			}
			c.reportRelease6(oldHost)

			r := targetHost.roomsByID[testRoom]
			delivery := &protocol.MessageDelivery{Message: protocol.RoomMessage{Copy: &protocol.CopyRequest{Source: source, SourcePath: "notes"}}}
			incoming := &incomingCopy{room: r, inbound: &inboundDelivery{MessageDelivery: delivery}, isReading: true, sourceRoute: messageRoute{receiver: source}}
			r.ensureMessages().inbox.copy = incoming
			incoming.requestSourceMigration()
			oldPeer := incoming.sourceRoute.peer
			if isOwned {
				c.waitUntil("the copy has failed", func() bool { return !incoming.isReading })
			} else {
				c.waitUntil("the target's host has the source", func() bool { return c.store.GetRoom(source).Header.Owner == targetHost.agent.Incarnation() })
			}
			require.Zero(t, oldPeer.lastAttempt, "that release never replies to a SourceMigration")
			r.messages.inbox.copy = nil
		})
	}
}
