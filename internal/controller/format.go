package controller

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// formatUpgradeDelay is how long every node must read a format before the view names it. Until then an
// operator can roll the upgrade back, and a node of the previous release that was evicted can rejoin.
const formatUpgradeDelay = 10 * time.Minute

// formatUpgrade decides when [protocol.View.Format] rises. Afterwards [draft.admitPeers] refuses the nodes that cannot read it.
type formatUpgrade struct {
	// Every node has read candidate since candidateSince.
	candidate      protocol.Format
	candidateSince env.Instant
}

// updateFormat must follow the admissions and removals of d.
func (u *formatUpgrade) updateFormat(d *draft, now env.Instant) {
	if common := d.findCommonFormat(); common != u.candidate {
		*u = formatUpgrade{candidate: common, candidateSince: now}
	}
	isNewCluster := d.cluster.view.Version == 1
	if u.candidate > d.Format && (isNewCluster || now.Sub(u.candidateSince) >= formatUpgradeDelay) {
		d.Format = u.candidate
		d.config.Logger.Info("raising the stored format; builds that cannot read it can no longer join", "format", d.Format, "view", d.Version)
	}
}

// findCommonFormat returns the newest format that the members of the next view and the running
// controllers read. It returns zero if one of them has never connected to this controller.
func (d *draft) findCommonFormat() protocol.Format {
	format := protocol.LatestFormat
	for _, p := range d.cluster.peers.all {
		if d.getListing(p) != nil || p.Role == protocol.RoleController && p.isAlive() {
			format = min(format, p.readableFormat)
		}
	}
	return format
}
