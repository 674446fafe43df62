package controller

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/loadbalance"
	"github.com/mabrook-studio/roomd/internal/controller/shardlayout"
	"github.com/mabrook-studio/roomd/internal/controller/systemroom"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// planInterval is the time between evaluations of load and shard placement.
const planInterval = 500 * time.Millisecond

// term is the state of an active controller. It ends with its ownership of the system room.
type term struct {
	*systemroom.Ownership
	lastPlan env.Instant
	// edits are operators' changes that wait for the next view.
	edits []*viewEdit

	removals      removalLog
	absentTypes   absentTypes
	formatUpgrade formatUpgrade
	rolloutGuard  rolloutGuard
	shedder       loadbalance.Shedder
	storeLoads    shardlayout.LoadMeter
	// decommissioned lists the stores that this term has removed.
	decommissioned []protocol.NodeID
}

// viewEdit is an operator's change to the view. done gets the result of apply,
// once its effect is committed.
type viewEdit struct {
	apply func(*draft) error
	done  func(error)
}

// enqueueEdit schedules edit for the next view.
func (t *term) enqueueEdit(edit *viewEdit) (cancel func()) {
	t.edits = append(t.edits, edit)
	return func() {
		t.edits = slices.DeleteFunc(t.edits, func(other *viewEdit) bool { return other == edit })
	}
}

func finishEdits(edits []*viewEdit, err error) {
	for _, edit := range edits {
		edit.done(err)
	}
}

// planView adds to d all that should change at now.
func (t *term) planView(d *draft, now env.Instant, wallTime time.Time) {
	d.removeLeavingMembers()
	d.evictFailedMembers()
	d.updateStoreStates()
	d.admitPeers(&t.removals)
	d.updateDegradedMembers(protocol.RoleGateway)
	d.updateDegradedMembers(protocol.RoleHost)
	hasDegradedStore := d.updateDegradedMembers(protocol.RoleStore)
	d.promoteFinishedCanaries()
	d.admitDrains()
	t.rolloutGuard.checkRollout(d, now, wallTime)
	edits := t.edits
	t.edits = nil
	d.applyEdits(edits)

	isPlanDue := hasDegradedStore || now.Sub(t.lastPlan) >= planInterval
	if isPlanDue {
		t.lastPlan = now
		if d.cluster.observer.Stores.IsReliable() {
			d.placeShards(&t.storeLoads)
			t.decommissioned = append(t.decommissioned, d.removeDecommissionedStores()...)
		}
		if !d.config.DisableLoadShedding {
			d.planShedding(&t.shedder, now)
		}
	}
	if isPlanDue || len(d.changed) > 0 {
		d.updateWeights()
	}
	t.formatUpgrade.updateFormat(d, now)
	d.chooseFirstEpoch(wallTime)
	d.updateHostWindows()
	d.listChangedMembers(&t.removals)
	t.absentTypes = d.recordRoomTypes(t.absentTypes, now)
	d.updateEvictionRecords(wallTime)
	d.updateIsolation(wallTime)
}
