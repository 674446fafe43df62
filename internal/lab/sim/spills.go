package sim

import (
	"context"
	"io"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// spillProfiles give hosts so little memory for output that a short fault makes them read it from the store.
var spillProfiles = []profile{
	{name: "spills beside hosts", faults: allFaults, roles: clientFacingRoles, maxOutboxBytes: 2 << 10},
	{name: "spills beside resets", faults: []fault{resetFault, pauseFault, restartFault}, roles: clientFacingRoles, maxOutboxBytes: 1 << 10},
	{name: "spills combined", faults: allFaults, roles: []protocol.Role{protocol.RoleHost, protocol.RoleStore}, maxOutboxBytes: 1 << 10},
}

// RunSpills is like [Run], with outboxes that overflow.
func RunSpills(ctx context.Context, seed uint64, trace io.Writer) Result {
	return runSeed(ctx, seed, trace, spillProfiles)
}
