package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// firstVersionLoop accepts connections whose Hello offers only link version 1.
type firstVersionLoop struct{ env.Loop }

func (l firstVersionLoop) Listen(address string, accept func(env.Conn) env.ConnHandler) (env.Listener, error) {
	return l.Loop.Listen(address, func(conn env.Conn) env.ConnHandler { return accept(&firstVersionConn{Conn: conn}) })
}

type firstVersionConn struct {
	env.Conn
	hasWritten bool
}

func (c *firstVersionConn) Write(data []byte) {
	const maxVersionOffset = 6 // after the message's size and type, and MinVersion
	if !c.hasWritten {
		c.hasWritten = true
		data = slices.Clone(data)
		data[maxVersionOffset] = 1
	}
	c.Conn.Write(data)
}

func TestHostOfTheFirstVersionGetsRelayedPresenceInAttaches(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	a.sendOutputs(protocol.Output{Kind: protocol.OutputSetRelay, Socket: a.getSocket(0), Payload: wire.Append(nil, &protocol.Relay{Match: []string{"cursor"}})})

	oldHost := c.startUnlistedHost()
	oldHost.Address = string(oldHost.ID) + ":2"
	identity := protocol.Identity{Cluster: 1, Node: oldHost.ID, Role: oldHost.Role, Incarnation: oldHost.Incarnation}
	_, err := link.NewEndpoint(firstVersionLoop{oldHost.process}, identity, nil, discardLogger).Listen(oldHost.Address, func(*link.Link) link.Handler { return oldHost })
	require.NoError(t, err)
	c.controller.AddMember(oldHost.Member)
	c.RunFor(settleTime)
	a.sendRedirect(oldHost)
	c.RunFor(settleTime)

	for range 30 {
		alice.sendText("cursor moving")
		c.RunFor(100 * time.Millisecond)
	}
	alice.sendText("cursor last")
	c.RunFor(10 * time.Second)
	values := oldHost.getLastAttachment().Presence
	require.Len(t, values, 1)
	require.Equal(t, "cursor last", string(values[0].Payload))
	require.LessOrEqual(t, len(oldHost.attachments), 6)
	require.False(t, alice.isClosed(), alice.reason)
}
