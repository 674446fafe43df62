package sim

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// probeClient verifies the object model: children, alarms, tasks, tags, sessions and deletion.
type probeClient struct {
	sim    *simulation
	client *probe.Client
}

func (c *probeClient) isReady() bool { return true }

func (c *probeClient) beginLoad() {
	process := c.sim.world.NewProcess("probe")
	c.client = probe.Start(process, c.sim.cluster.listAddresses(protocol.RoleGateway))
	env.Repeat(process, minFaultDuration, func() {
		if slices.ContainsFunc(c.sim.cluster.machines, hasWrongHostClock) {
			c.client.AllowSessionExpiry()
		}
	})
}

func hasWrongHostClock(m *machine) bool {
	return m.role == protocol.RoleHost && m.process != nil && m.process.ClockOffset != 0
}

// isDone is first called when the cluster has recovered.
func (c *probeClient) isDone() bool {
	c.client.Finish()
	return c.client.IsDone()
}

func (c *probeClient) verify() error {
	c.sim.logger.Info("probe", "verified_events", c.client.GetEventCounts())
	return c.client.Verify()
}
