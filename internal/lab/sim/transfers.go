package sim

import (
	"context"
	"io"
	"math"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// transferProfiles keep sockets moving between gateways. In [profiles] they move only when a gateway restarts.
var transferProfiles = []profile{
	{name: "gateway deploy", faults: []fault{restartFault}, roles: clientFacingRoles, keepsSessionsOpen: true},
	{name: "rebalance", faults: []fault{restartFault}, roles: serverRoles, movesSockets: true, keepsSessionsOpen: true},
	{name: "transfers beside hosts", faults: allFaults, roles: []protocol.Role{protocol.RoleHost}, movesSockets: true},
	{name: "transfers beside gateways", faults: allFaults, roles: clientFacingRoles, movesSockets: true},
	{name: "transfers combined", faults: allFaults, roles: allRoles, movesSockets: true},
}

var clientFacingRoles = []protocol.Role{protocol.RoleHost, protocol.RoleGateway}

// RunTransfers is like [Run], with gateways that keep asking their clients to move.
func RunTransfers(ctx context.Context, seed uint64, trace io.Writer) Result {
	return runSeed(ctx, seed, trace, transferProfiles)
}

// rebalanceRandomGateway moves some or all sockets of a gateway.
func (s *simulation) rebalanceRandomGateway() {
	gateway := chooseRandom(s.random, s.cluster.listMachines(protocol.RoleGateway)...)
	s.cluster.rebalanceGateway(gateway.name, chooseRandom[uint32](s.random, 1, 4, 1000))
}

// rebalanceGateway is one step of `roomd rebalance-gateways`.
func (c *cluster) rebalanceGateway(name string, socketCount uint32) {
	for _, node := range c.status.Nodes {
		if string(node.ID) == name {
			request := admin.CloseSocketsRequest{Gateway: node.ID, Incarnation: node.Incarnation, MaxCount: socketCount, LastSocket: math.MaxUint64}
			admin.Start(c.operator, admin.CloseSockets, request, time.Second, func(protocol.ClosedSockets, error) {})
		}
	}
}
