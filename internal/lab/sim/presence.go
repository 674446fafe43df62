package sim

import (
	"context"
	"io"

	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// presenceProfiles combine cursors with transfers, replays, moves and the restarts of gateways.
var presenceProfiles = []profile{
	{name: "presence in deploys", faults: []fault{restartFault}, roles: clientFacingRoles, keepsSessionsOpen: true},
	{name: "presence in rebalances", faults: []fault{restartFault}, roles: serverRoles, movesSockets: true, keepsSessionsOpen: true},
	{name: "presence with replays", faults: []fault{restartFault}, roles: clientFacingRoles, movesSockets: true, losesConnections: true},
	{name: "presence beside crashes", faults: outageFaults, roles: clientFacingRoles, movesSockets: true, losesConnections: true},
	{name: "presence combined", faults: allFaults, roles: allRoles, movesSockets: true, losesConnections: true},
}

// RunPresence is like [Run], with a further workload that verifies that presence converges.
func RunPresence(ctx context.Context, seed uint64, trace io.Writer) Result {
	var profiles []profile
	for _, p := range presenceProfiles {
		p.checksPresence = true
		profiles = append(profiles, p)
	}
	return runSeed(ctx, seed, trace, profiles)
}

type presenceClient struct {
	sim    *simulation
	client *probe.PresenceClient
}

func (c *presenceClient) isReady() bool { return true }

func (c *presenceClient) beginLoad() {
	s, crowdSize := c.sim, 0
	if s.random.IntN(8) == 0 {
		crowdSize = 280 // Above 256 values, a transfer relies on a digest.
	}
	c.client = probe.StartPresence(s.world.NewProcess("presence"), probe.PresenceConfig{
		Gateways: s.cluster.listAddresses(protocol.RoleGateway), LosesConnections: s.profile.losesConnections, KeepsSocketsOpen: s.profile.keepsSessionsOpen,
		CrowdSize: crowdSize,
	})
}

// isDone is first called when the cluster has recovered.
func (c *presenceClient) isDone() bool {
	c.client.Finish()
	return c.client.IsDone()
}

func (c *presenceClient) verifyHistory() error {
	c.sim.transferCount += c.client.TransferCount
	c.sim.resumeCount += c.client.ReplayCount
	return c.client.Verify()
}
