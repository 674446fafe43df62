package sim

import (
	"context"
	"io"
	"slices"

	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// RunMessages is like [Run], with a further workload whose rooms send each other messages.
func RunMessages(ctx context.Context, seed uint64, trace io.Writer) Result {
	messageProfiles := slices.Clone(profiles)
	for index := range messageProfiles {
		messageProfiles[index].sendsMessages = true
	}
	return runSeed(ctx, seed, trace, messageProfiles)
}

// messageClient verifies that each message between rooms has one outcome, in order.
type messageClient struct {
	sim    *simulation
	client *probe.MessageClient
}

func (c *messageClient) isReady() bool { return true }

func (c *messageClient) beginLoad() {
	c.client = probe.StartMessages(c.sim.world.NewProcess("messages"), c.sim.cluster.listAddresses(protocol.RoleGateway))
}

// isDone is first called when the cluster has recovered.
func (c *messageClient) isDone() bool {
	c.client.Finish()
	return c.client.IsDone()
}

func (c *messageClient) verifyHistory() error {
	c.sim.messageCount = c.client.CountMessages()
	return c.client.Verify()
}
