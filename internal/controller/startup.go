package controller

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startupTimeout is how long a new controller process expects its nodes to reconnect. They redial every 100 ms.
const startupTimeout = time.Second

// isStarting reports whether an answer could take a node for absent only because it has not reconnected yet.
func (c *clusterState) isStarting() bool {
	if c.uptime >= startupTimeout {
		return false
	}
	isUnheard := func(p *peer) bool {
		isInDirectory := p.Role != protocol.RoleStore || slices.Contains(c.directory.stores, p) // It follows a tick later.
		return p.listing != nil && !p.hasState(protocol.MemberDown) && (!p.HasHeartbeat || !isInDirectory)
	}
	return c.view == nil || slices.ContainsFunc(c.peers.all, isUnheard)
}

// isStatusPremature reports whether method would report the first election after a restart of all controllers as a problem.
func (call *adminCall) isStatusPremature(method string) bool {
	if call.cluster.uptime >= startupTimeout || method != admin.GetStatus.Name {
		return false
	}
	return !slices.ContainsFunc(call.getStatus().Nodes, func(node admin.NodeStatus) bool {
		return node.Role == protocol.RoleController && node.State == admin.NodeActive
	})
}
