package sim

import (
	"context"
	"io"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// replayProfiles keep clients losing their connections. In [profiles] they resume only after a fault of a gateway or a long pause.
var replayProfiles = []profile{
	{name: "replays beside deploys", faults: []fault{restartFault}, roles: allRoles, losesConnections: true},
	{name: "replays beside hosts", faults: allFaults, roles: []protocol.Role{protocol.RoleHost}, losesConnections: true},
	{name: "replays beside gateways", faults: allFaults, roles: clientFacingRoles, losesConnections: true},
	{name: "replays combined", faults: allFaults, roles: allRoles, losesConnections: true, movesSockets: true},
}

// RunReplays is like [Run], with clients whose connections keep failing.
func RunReplays(ctx context.Context, seed uint64, trace io.Writer) Result {
	return runSeed(ctx, seed, trace, replayProfiles)
}
