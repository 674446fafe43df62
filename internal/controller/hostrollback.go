package controller

import (
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// isUpgradedHost reports whether p is a host that stores output which a host of protocol version 1 refuses.
func (p *peer) isUpgradedHost() bool { return p.Role == protocol.RoleHost && p.protocolVersion > 1 }

// listHostRollbackProblems reports that hosts of protocol version 1 have replaced all later ones.
// Such a host does not report the rooms that it cannot read.
func (c *clusterState) listHostRollbackProblems() (problems []string) {
	if !c.hasSeenUpgradedHost {
		return nil
	}
	for _, p := range c.peers.all {
		switch {
		case p.Role != protocol.RoleHost || !p.isServing():
		case p.isUpgradedHost():
			return nil
		case problems == nil:
			problems = []string{fmt.Sprintf("all active hosts, such as %q, have protocol version 1 (release 0.2.0), "+
				"and may be unable to run rooms that have run on a later host; upgrade the hosts again", p.ID)}
		}
	}
	return problems
}
