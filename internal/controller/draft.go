package controller

import (
	"github.com/mabrook-studio/roomd/internal/controller/loadbalance"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// draft is the next view while it is being built. Its methods are the active controller's
// decisions. They read the cluster's state, and change only the draft, the peers' notices and the history of evictions.
type draft struct {
	protocol.ViewDelta
	cluster *clusterState
	config  *Config
	// changed has the next listing of each changed peer, which is nil for a removed one.
	changed         map[*peer]*protocol.Member
	evictionReasons map[*peer]string
	// edits have been applied, and wait for the commit.
	edits      []*viewEdit
	shedOrders []loadbalance.Order
	// hasExpiredType says that KnownTypes has lost a type, which needs a view even if nothing else changes.
	hasExpiredType bool
}

func newDraft(cluster *clusterState, config *Config) *draft {
	return &draft{
		ViewDelta: protocol.ViewDelta{
			Cluster: cluster.view.Cluster, Version: cluster.view.Version + 1,
			Format: cluster.view.Format, HasHostWindows: cluster.view.HasHostWindows, Restores: cluster.view.Restores,
		},
		cluster: cluster, config: config,
		changed: make(map[*peer]*protocol.Member), evictionReasons: make(map[*peer]string),
	}
}

// isStaying reports whether p is in the next view, and neither draining nor down.
func (d *draft) isStaying(p *peer) bool {
	return d.hasState(p, protocol.MemberActive) || d.hasState(p, protocol.MemberDegraded)
}

// getListing returns p's entry in the next view, or nil.
func (d *draft) getListing(p *peer) *protocol.Member {
	if listing, ok := d.changed[p]; ok {
		return listing
	}
	return p.listing
}

func (d *draft) hasState(p *peer, state protocol.MemberState) bool {
	listing := d.getListing(p)
	return listing != nil && listing.State == state
}

// editListing returns a modifiable entry for p, which must be in the next view.
func (d *draft) editListing(p *peer) *protocol.Member {
	listing := *d.getListing(p)
	d.changed[p] = &listing
	return &listing
}

func (d *draft) removeMember(p *peer) { d.changed[p] = nil }

// applyEdits finishes the edits that fail, and keeps the others.
func (d *draft) applyEdits(edits []*viewEdit) {
	for _, edit := range edits {
		if err := edit.apply(d); err != nil {
			edit.done(err)
		} else {
			d.edits = append(d.edits, edit)
		}
	}
}

// listChangedMembers copies d.changed to the delta, in a deterministic order.
func (d *draft) listChangedMembers(removals *removalLog) {
	for _, p := range d.cluster.peers.all {
		if listing, ok := d.changed[p]; listing != nil {
			d.Members = append(d.Members, *listing)
		} else if ok {
			d.Removed = append(d.Removed, p.ID)
			removals.recordRemoval(p.Incarnation, d.Version)
		}
	}
}
