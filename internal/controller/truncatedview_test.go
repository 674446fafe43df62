package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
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

// truncateView returns view as release 0.3.0 passes it on.
func truncateView(view *protocol.View) protocol.View {
	return protocol.View{Cluster: view.Cluster, Version: view.Version, Members: view.Members, Shards: view.Shards}
}

// commitTestRollout adds an aborted rollout to the view.
func (c *testCluster) commitTestRollout() {
	c.findActive().election.term.enqueueEdit(&viewEdit{
		apply: func(d *draft) error {
			d.Rollout = &protocol.Rollout{Build: "canary", State: protocol.RolloutAborted}
			return nil
		},
		done: func(err error) { require.NoError(c.t, err) },
	})
	c.RunFor(time.Second)
	require.NotNil(c.t, c.view.Rollout)
}

func TestTruncatedViewOfAnOldStandbyReachesNoMember(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 1)
		c.commitTestRollout()
		c.controllers[0].Kill()
		c.controllers[1].Kill()
		c.replaceController(2, truncateView(c.view.View))
		delete(c.encodedViews, c.view.Version) // A new node has the truncated copy until its admission.
		host := c.startNode(protocol.RoleHost, "host-1")
		c.RunFor(time.Second)
		c.startController(0)
		c.waitUntilAllJoined(5 * time.Second)
		c.RunFor(time.Second)
		require.NotNil(t, host.agent.Self())
		for id, n := range c.nodes {
			require.Equal(t, protocol.LatestFormat, n.agent.View().Format, id)
			require.NotNil(t, n.agent.View().Rollout, id)
		}
	})
}

func TestNewerTruncatedViewReplacesNoCompleteOne(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitTestRollout()
	c.controllers[0].Kill()
	c.controllers[1].Kill()
	truncated := truncateView(c.view.View)
	truncated.Version++
	old := c.replaceController(2, truncated)
	c.RunFor(2 * time.Second)
	require.NotNil(t, c.nodes["host-0"].agent.View().Rollout)
	require.Less(t, old.snapshotCount, 21*len(c.nodes), "at most one request per node and heartbeat interval")
}

func TestControllerWithATruncatedViewTakesOverWithTheStoredOne(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitTestRollout()
	c.findActive().Kill()
	for _, controller := range c.controllers {
		controller.cluster.view = membership.NewView(new(truncateView(c.view.View)))
	}
	c.waitUntil(5*time.Second, "a standby takes over", func() bool { return c.findActive() != nil })
	delete(c.encodedViews, c.view.Version) // The other standby may offer its copy to the new node.
	c.startNode(protocol.RoleHost, "host-1")
	c.waitUntilAllJoined(5 * time.Second)
	require.Equal(t, protocol.LatestFormat, c.view.Format)
	require.NotNil(t, c.findActive().cluster.view.Rollout)
}
