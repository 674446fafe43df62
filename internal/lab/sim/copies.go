package sim

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// copyInterval makes most faults find a copy in progress.
const copyInterval = 400 * time.Millisecond

// RunCopies is like [Run], with a further workload that copies and restores rooms.
func RunCopies(ctx context.Context, seed uint64, trace io.Writer) Result {
	copyProfiles := slices.Clone(profiles)
	for index := range copyProfiles {
		copyProfiles[index].copiesRooms = true
	}
	return runSeed(ctx, seed, trace, copyProfiles)
}

// copyClient verifies that each copy is whole, and has one result.
type copyClient struct {
	sim    *simulation
	client *probe.CopyClient
}

func (c *copyClient) isReady() bool { return true }

func (c *copyClient) beginLoad() {
	c.client = probe.StartCopies(c.sim.world.NewProcess("copies"), c.sim.cluster.listAddresses(protocol.RoleGateway), copyInterval)
}

// isDone is first called when the cluster has recovered.
func (c *copyClient) isDone() bool {
	c.client.Finish()
	return c.client.IsDone()
}

func (c *copyClient) verifyHistory() error {
	c.sim.copyCount = c.client.CountCopies()
	return c.client.Verify()
}
