package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/env/faultfile"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// faultKind is one way to disturb a node.
type faultKind struct {
	name string
	// run injects the fault, waits for its duration and repairs it.
	run         func(*fault, context.Context) error
	isStoreOnly bool
	// needsRestart says that the fault restarts its target, or would make a restart of it fail.
	needsRestart bool
	// isExclusive says that no fault with needsRestart may hit the target's role in the same round.
	isExclusive bool
	// isStaleDisk says that the target loses data which it had acknowledged.
	isStaleDisk bool
}

var faultKinds = []*faultKind{
	{name: "kill", run: (*fault).killTarget, needsRestart: true},
	{name: "kill-role", run: (*fault).killRole, needsRestart: true, isExclusive: true},
	{name: "restart", run: (*fault).restartTarget, needsRestart: true},
	{name: "pause", run: (*fault).pauseTarget},
	{name: "clock-step", run: (*fault).stepClock},
	{name: "isolation", run: (*fault).isolateTarget},
	{name: "one-way-isolation", run: (*fault).isolateOneWay},
	{name: "partition", run: (*fault).partitionNetwork},
	{name: "broken-link", run: (*fault).breakLink},
	{name: "delay", run: (*fault).delayLinks},
	{name: "slow-disk", run: (*fault).slowDisk, isStoreOnly: true},
	{name: "full-disk", run: (*fault).fillDisk, isStoreOnly: true, needsRestart: true},
	newStaleDiskKind("empty-disk", (*fault).eraseDisk),
	newStaleDiskKind("old-disk", (*fault).rollBackDisk),
	newStaleDiskKind("bit-flip", (*fault).corruptDisk),
	newStaleDiskKind("stale-quorum", (*fault).formStaleQuorum),
}

// newStaleDiskKind keeps to the failure model: no other store restarts until the target has been repaired.
func newStaleDiskKind(name string, run func(*fault, context.Context) error) *faultKind {
	return &faultKind{name: name, run: run, isStoreOnly: true, needsRestart: true, isExclusive: true, isStaleDisk: true}
}

// fault is one execution of a plannedFault.
type fault struct {
	plannedFault
	cluster          *cluster
	isIncomplete     bool
	random           *rand.Rand
	recordSuspension func(history.Kind, devcluster.Node)
	// detail describes the parameters that run drew.
	detail string
}

func (f *fault) killTarget(ctx context.Context) error { return f.killNodes(ctx, f.target) }

func (f *fault) killRole(ctx context.Context) error {
	f.detail = fmt.Sprintf("and every other %s", f.target.Role)
	return f.killNodes(ctx, f.cluster.GetManifest().ListNodes(f.target.Role)...)
}

func (f *fault) killNodes(ctx context.Context, nodes ...devcluster.Node) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			if err := f.cluster.killNode(node); err != nil {
				return err
			}
			sleepFor(ctx, f.duration)
			return f.cluster.startNode(ctx, node)
		})
	}
	return group.Wait()
}

func (f *fault) restartTarget(ctx context.Context) error {
	return f.cluster.RestartNode(ctx, f.target.ID, "")
}

func (f *fault) pauseTarget(ctx context.Context) error {
	f.recordSuspension(history.KindGatewayPause, f.target)
	defer f.recordSuspension(history.KindGatewayResume, f.target)
	if err := f.cluster.PauseNode(f.target.ID); err != nil {
		return err
	}
	sleepFor(ctx, f.duration)
	return f.cluster.ResumeNode(f.target.ID)
}

func (f *fault) stepClock(ctx context.Context) error {
	offset := pickOne[time.Duration](f.random, -1, 1) * drawDuration(f.random, time.Second, 1000*time.Hour).Round(time.Second)
	f.detail = fmt.Sprintf("by %v", offset)
	return f.applySettings(ctx, faultfile.Settings{ClockOffset: offset})
}

func (f *fault) applySettings(ctx context.Context, settings faultfile.Settings) error {
	path := f.cluster.getFaultFilePath(f.target)
	if err := faultfile.Write(path, settings); err != nil {
		return err
	}
	sleepFor(ctx, f.duration)
	return faultfile.Write(path, faultfile.Settings{})
}

func (f *fault) isolateTarget(ctx context.Context) error {
	return f.blockRoutes(ctx, f.cluster.listNodeRoutes(f.target))
}

func (f *fault) isolateOneWay(ctx context.Context) error {
	f.detail = pickOne(f.random, "inbound", "outbound")
	return f.blockRoutes(ctx, slices.DeleteFunc(f.cluster.listNodeRoutes(f.target), func(r route) bool {
		return (r.to == f.target.ID) != (f.detail == "inbound")
	}))
}

func (f *fault) partitionNetwork(ctx context.Context) error {
	const maxCompanionCount = 4
	side := []string{f.target.ID}
	for _, node := range f.shuffleOtherNodes(f.cluster.nodes)[:1+f.random.IntN(maxCompanionCount)] {
		side = append(side, node.ID)
	}
	f.detail = "with " + strings.Join(side[1:], ", ")
	return f.blockRoutes(ctx, f.cluster.listRoutes(func(r route) bool {
		return slices.Contains(side, r.from) != slices.Contains(side, r.to)
	}))
}

func (f *fault) breakLink(ctx context.Context) error {
	peers := f.shuffleOtherNodes(f.cluster.nodes)
	peer := peers[slices.IndexFunc(peers, func(node devcluster.Node) bool {
		// Of a gateway's links, only those to hosts carry edits.
		roles := []protocol.Role{f.target.Role, node.Role}
		return !slices.Contains(roles, protocol.RoleGateway) || slices.Contains(roles, protocol.RoleHost)
	})]
	f.detail = "to " + peer.ID
	return f.blockRoutes(ctx, []route{{f.target.ID, peer.ID}, {peer.ID, f.target.ID}})
}

func (f *fault) delayLinks(ctx context.Context) error {
	delay := drawDuration(f.random, 10*time.Millisecond, time.Second)
	f.detail = fmt.Sprintf("by %v", delay)
	defer f.cluster.network.delayRoutes(f.cluster.listNodeRoutes(f.target), delay)()
	sleepFor(ctx, f.duration)
	return nil
}

func (f *fault) blockRoutes(ctx context.Context, routes []route) error {
	defer f.cluster.network.blockRoutes(routes)()
	sleepFor(ctx, f.duration)
	return nil
}

// shuffleOtherNodes returns nodes without the target, in random order.
func (f *fault) shuffleOtherNodes(nodes []devcluster.Node) []devcluster.Node {
	return slices.DeleteFunc(shuffleCopy(f.random, nodes), func(node devcluster.Node) bool { return node.ID == f.target.ID })
}

// listRoutes returns routes between nodes only, so clients and the operator always reach every node.
func (c *cluster) listRoutes(isSelected func(route) bool) (routes []route) {
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if r := (route{from.ID, to.ID}); from.ID != to.ID && isSelected(r) {
				routes = append(routes, r)
			}
		}
	}
	return routes
}

func (c *cluster) listNodeRoutes(node devcluster.Node) []route {
	return c.listRoutes(func(r route) bool { return r.from == node.ID || r.to == node.ID })
}
