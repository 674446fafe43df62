package devcluster

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Deployment describes a rolling deploy. The zero value restarts one host at a time.
type Deployment struct {
	// Binary is the new executable. Empty means the same one.
	Binary string
	// SpareCount new hosts start before any old one stops. As many old hosts are
	// removed instead of restarted, so the deploy ends with the original host count.
	SpareCount int
	// Parallelism is the number of hosts that are replaced at a time.
	Parallelism int
	// OnFailedExit, unless nil, gets the error of an old process whose exit status is not zero, and the deploy continues.
	// Otherwise that host stays down, and the deploy fails.
	OnFailedExit func(error)
}

// DeployHosts replaces the process of every host, each after it has drained.
func (c *Cluster) DeployHosts(ctx context.Context, deployment Deployment) error {
	hosts := c.GetManifest().ListNodes(protocol.RoleHost)
	parallelism := min(max(deployment.Parallelism, 1), len(hosts))
	if deployment.SpareCount < 0 || deployment.SpareCount > len(hosts) {
		return fmt.Errorf("the spare count is %d; expected 0 to the host count, %d", deployment.SpareCount, len(hosts))
	}
	if parallelism == len(hosts) && deployment.SpareCount == 0 {
		return fmt.Errorf("replacing %d of %d hosts at a time leaves no host for the rooms; add a spare", parallelism, len(hosts))
	}

	var spares errgroup.Group
	for range deployment.SpareCount {
		spares.Go(func() error {
			_, err := c.AddNode(ctx, protocol.RoleHost, deployment.Binary)
			return err
		})
	}
	if err := spares.Wait(); err != nil {
		return err
	}

	replacements, ctx := errgroup.WithContext(ctx)
	replacements.SetLimit(parallelism)
	for index, host := range hosts {
		replacements.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx) // After a failure, the remaining hosts keep serving.
			}
			if err := c.StopNode(ctx, host.ID); err != nil {
				if deployment.OnFailedExit == nil || ctx.Err() != nil {
					return err
				}
				deployment.OnFailedExit(err)
			}
			if index >= len(hosts)-deployment.SpareCount {
				return c.removeStoppedNode(host.ID)
			}
			return c.StartNode(ctx, host.ID, deployment.Binary)
		})
	}
	return replacements.Wait()
}
