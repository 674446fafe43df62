package controller

import (
	"github.com/mabrook-studio/roomd/internal/controller/membership/hostring"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// updateHostWindows decides [protocol.View.HasHostWindows]. It must follow the admissions, the removals and the format of d.
//
// Windows restrict a deploy's choice of targets, so they apply only while a gateway has enough loops to save links by them.
// Every other gateway dials all hosts, so they can end at any time. Nodes of release 0.5.0 would ignore them.
func (d *draft) updateHostWindows() {
	maxLoopCount, hasUnknownLoopCount := 0, false
	for _, p := range d.cluster.peers.all {
		if p.Role == protocol.RoleGateway && d.getListing(p) != nil {
			maxLoopCount = max(maxLoopCount, p.loopCount)
			hasUnknownLoopCount = hasUnknownLoopCount || p.loopCount == 0
		}
	}
	switch {
	case maxLoopCount >= hostring.MinLoopCount:
		d.HasHostWindows = d.Format >= protocol.Format6
	case maxLoopCount > 0 && !hasUnknownLoopCount:
		d.HasHostWindows = false
	}
}
