package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// heldOutputCount messages of the old owner are held, and the new owners then
	// send precedingOutputCount. The workload causes several hundred per second.
	heldOutputCount      = 20
	precedingOutputCount = 100
)

var lateOutputKind = &faultKind{name: "late-output", run: (*fault).deliverOutputLate, needsRestart: true}

// deliverOutputLate kills a host whose latest committed output has not reached the gateways, and
// delivers that output after the new owners' first. The gateways replay edits that are already
// committed, which the new owners must deduplicate, and then must refuse the old epoch's output.
//
// Random faults rarely produce this order, so each step waits for the effect of the previous one.
func (f *fault) deliverOutputLate(ctx context.Context) error {
	if err := f.killWithHeldOutput(ctx); err != nil {
		return err
	}
	return f.cluster.startNode(ctx, f.target)
}

// killWithHeldOutput releases the target's output when it returns.
func (f *fault) killWithHeldOutput(ctx context.Context) error {
	defer f.cluster.network.blockRoutes(f.cluster.listRoutes(func(r route) bool {
		return r.from == f.target.ID && strings.HasPrefix(r.to, string(protocol.RoleGateway))
	}))()
	f.waitForOutputs(ctx, f.target.ID, heldOutputCount)
	if err := f.cluster.killNode(f.target); err != nil {
		return err
	}
	if err := waitUntil(ctx, f.checkTargetRemoved); err != nil {
		return err
	}
	f.waitForOutputs(ctx, "", precedingOutputCount)
	return nil
}

// waitForOutputs waits for count output messages from hostID, or from any host if that is empty.
// It returns after stepTimeout, because a host may own only quiet rooms.
func (f *fault) waitForOutputs(ctx context.Context, hostID string, count int) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for count > 0 && f.cluster.network.waitForMessage(ctx, protocol.TypeOutputs, hostID) {
		count--
	}
}

func (f *fault) checkTargetRemoved(ctx context.Context) error {
	status, err := admin.Call(ctx, f.cluster.operator, admin.GetStatus, struct{}{})
	isRemoved := func(node admin.NodeStatus) bool {
		return string(node.ID) == f.target.ID && node.State == admin.NodeRemoved
	}
	if err == nil && !slices.ContainsFunc(status.Nodes, isRemoved) {
		return fmt.Errorf("the view still lists %s, which was killed", f.target.ID)
	}
	return err
}
