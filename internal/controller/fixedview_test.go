package controller

import (
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// fixedViewController is a standby that offers view to every node that connects.
type fixedViewController struct {
	view protocol.View
	// snapshotCount counts the requests for view.
	snapshotCount int
}

func (f *fixedViewController) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Heartbeat:
		l.Send(&protocol.HeartbeatAck{SentAt: message.SentAt, View: f.view.Version})
	case *protocol.ViewRequest:
		f.snapshotCount++
		l.Send(&protocol.ViewSnapshot{View: f.view})
	}
}

func (*fixedViewController) OnClose(*link.Link, error) {}

// replaceController runs a fixedViewController at the address of the controller with index.
func (c *testCluster) replaceController(index int, view protocol.View) *fixedViewController {
	c.controllers[index].Kill()
	config := c.buildNodeConfig(listIDs(protocol.RoleController, index+1)[index])
	identity := protocol.Identity{Cluster: view.Cluster, Node: config.ID, Role: protocol.RoleController, Incarnation: 1}
	replacement := &fixedViewController{view: view}
	_, err := link.NewEndpoint(c.NewProcess(config.Machine), identity, nil, config.Logger).
		Listen(config.ListenAddress, func(*link.Link) link.Handler { return replacement })
	require.NoError(c.t, err)
	return replacement
}
