package controller

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/systemroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// considerTakeover is a standby's work in each tick.
func (c *Controller) considerTakeover() {
	for _, host := range c.election.anticipateTakeover(c.cluster.peers.members[protocol.RoleHost]) {
		host.session.requestHeartbeat()
	}
	if !c.election.recordTick(c.cluster.isTakeoverNeeded(), c.cluster.getRank()) {
		return
	}
	c.systemRoom.AcquireRoom(c.cluster.isTakeoverNeeded, func(ownership *systemroom.Ownership, stored *protocol.View, err error) {
		if err == nil {
			c.beginTerm(ownership, stored)
			return
		}
		if !errors.Is(err, systemroom.ErrSuperseded) {
			c.config.Logger.Error("cannot read the system room", "error", err)
			c.election.lastError = err
		}
		c.election.becomeStandby()
	})
}

func (c *Controller) beginTerm(ownership *systemroom.Ownership, stored *protocol.View) {
	if stored.Version > c.cluster.view.Version {
		c.setView(membership.NewView(stored))
	}
	c.election.becomeActive(&term{Ownership: ownership, removals: removalLog{horizon: c.cluster.view.Version}})
	c.metrics.takeovers.Inc()
	c.config.Logger.Info("became the active controller", "epoch", ownership.GetEpoch(), "view", c.cluster.view.Version)
	for _, p := range c.cluster.peers.all {
		if p.isAlive() {
			p.session.requestHeartbeat()
		}
	}
	c.reconcileView(c.election.term)
}

// endTerm has no effect if t is nil or has ended.
func (c *Controller) endTerm(t *term, reason string) {
	if t != nil && t == c.election.term {
		c.config.Logger.Info("became a standby", "reason", reason)
		c.election.becomeStandby()
		finishEdits(t.edits, errNotActive)
	}
}

// reconcileView commits and then publishes the next view, if anything has changed.
// One commit is in progress at a time, and changes accumulate meanwhile.
func (c *Controller) reconcileView(t *term) {
	if t.IsCommitting() || !t.IsConfirmed() {
		return
	}
	d := newDraft(c.cluster, &c.config)
	d.Version = max(d.Version, t.GetMinVersion())
	t.planView(d, c.loop.Now(), c.loop.WallTime())
	for _, order := range d.shedOrders {
		c.metrics.shedOrders.Inc()
		c.cluster.peers.byIncarnation[order.Source].sendOrder(order.Order, func(_ []byte, err error) {
			t.shedder.FinishOrder(c.loop.Now())
			if err != nil {
				c.config.Logger.Warn("load shedding failed", "error", err)
			}
		})
	}
	hasSameHeader := !d.hasExpiredType && d.Format == c.cluster.view.Format && d.HasHostWindows == c.cluster.view.HasHostWindows &&
		d.Restores == c.cluster.view.Restores
	if d.IsEmpty() && hasSameHeader && t.GetStoredVersion()+1 == d.Version {
		finishEdits(d.edits, nil)
		return
	}
	base := *c.cluster.view.View
	base.Version = d.Version - 1 // If versions are skipped, the nodes cannot apply the delta, and ask for a snapshot.
	view, err := d.ApplyTo(&base)
	if err != nil {
		panic(err) // the draft was built on that view
	}
	t.CommitView(view, &d.ViewDelta, func(err error) {
		if err != nil {
			c.endTerm(t, "the store refused a commit")
		}
		if t != c.election.term {
			finishEdits(d.edits, errNotActive)
			return
		}
		c.publishView(view, &d.ViewDelta)
		c.metrics.countDecisions(d)
		finishEdits(d.edits, nil)
	})
}

func (c *Controller) publishView(view *protocol.View, delta *protocol.ViewDelta) {
	c.setView(membership.NewView(view))
	for _, p := range c.cluster.peers.all {
		// A node that misses a delta asks for a snapshot.
		if p.session != nil && !p.session.link.IsCongested() && !c.cluster.isForeign(p) {
			p.session.link.Send(delta)
		}
	}
}
