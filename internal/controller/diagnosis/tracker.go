package diagnosis

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// A node is faulty after slowConfirmationDelay of bad reports, which is four of its
	// windows, so that no single pause counts. It takes as long of good reports to end that.
	slowConfirmationDelay = 3*peerhealth.WindowDuration + membership.ReportInterval
	// A saturated node is faulty after two windows, because the work that waits for it keeps growing.
	saturationConfirmationDelay = peerhealth.WindowDuration + membership.ReportInterval
	// An overload ends slowly, because the hosts may not be ready for each other's rooms.
	overloadStartDelay = 500 * time.Millisecond
	overloadEndDelay   = 5 * time.Second

	// A degraded node returns after minHoldTime of good reports. A node without work can look healthy,
	// so each relapse within maxHoldTime multiplies that time by holdTimeFactor. Doubling would let a machine that
	// stays faulty pause its rooms six times before it reaches that maximum, and quadrupling allows three.
	minHoldTime    = 20 * time.Second
	maxHoldTime    = 20 * time.Minute
	holdTimeFactor = 4
	// maxGatewayHoldTime is short, because a gateway's relapse pauses no room.
	// Its hold withholds its capacity, and blocks a deploy that waits for readiness.
	maxGatewayHoldTime = time.Minute
	// minRecoveryTime replaces the hold time when too few hosts are in service.
	minRecoveryTime = minHoldTime / 4
	// maxOutageDetectionTime bounds the time from the first sign of a store's outage until the view lists it as down.
	maxOutageDetectionTime = 3 * time.Second
	// One bad report cancels badReportWeight good ones, because sparse traffic shows loss only now and then.
	badReportWeight = 8

	// A node's share of work then grows to its full size over RampDuration, and is
	// restored for another half of that, in which load shedding has at least one round.
	RampDuration = 30 * time.Second

	// No further node leaves service if the others would have a mean load above maxLoadPermille, or for
	// overloadRecoveryTime after an overload. The first host to become slow again is then only the fullest.
	maxLoadPermille      = 900
	overloadRecoveryTime = time.Minute
)

// hysteresis is a boolean that follows its input only once that has differed for long enough.
type hysteresis struct {
	isSet bool
	// progress is the time for which the input has differed, minus the time for which it has agreed.
	progress time.Duration
}

func (h *hysteresis) recordInput(input bool, elapsed, setDelay, clearDelay time.Duration) {
	if input == h.isSet {
		h.progress = max(h.progress-elapsed, 0)
		return
	}
	h.progress += elapsed
	if input && h.progress >= setDelay || !input && h.progress >= clearDelay {
		*h = hysteresis{isSet: input}
	}
}

// Tracker follows diagnoses over time. It learns from the view which nodes are degraded,
// so a standby's tracker agrees with the active controller's. The zero value is ready to use.
type Tracker struct {
	// Latest is the last diagnosis, without hysteresis.
	Latest                Diagnosis
	overload              hysteresis
	remainingRecoveryTime time.Duration
	backlog               backlogTracker
	takeover              takeoverTracker
	massJoin              massJoinTracker
	budget                removalBudget
	surges                surgeDetector
	hasSurge              bool
	zoneOutages           zoneOutages
	// histories has the nodes with a recent fault, whether or not they are still members.
	histories map[protocol.NodeID]*history
}

type history struct {
	fault  hysteresis
	reason string
	// isQuarantined says that the node is degraded because it was evicted.
	isDegraded, isQuarantined bool
	// evictedIncarnation stays in the view, as active, until its eviction has been committed.
	evictedIncarnation protocol.Incarnation
	// holdTime is zero if the node was never degraded.
	holdTime, remainingHoldTime time.Duration
	// hasUnresolvedFault says that the fault has lasted ever since a limit returned the node to service.
	hasUnresolvedFault bool
	// holdAge is the time since the latest hold began.
	holdAge time.Duration
	zone    string
	// sharesZoneOutage says that the current hold is shortened, because the node's whole zone was silent.
	sharesZoneOutage bool
	// beganWithOutage says that the store went down just after the current hold began. Hosts wait
	// for a store before its heartbeats time out, so that stall is no relapse of a slow machine.
	beganWithOutage bool
	// age is the time since the node's hold or fault ended.
	age time.Duration
}

// Observe accounts for the reports of nodes having been current for elapsed.
func (t *Tracker) Observe(nodes []Node, elapsed time.Duration) {
	t.Latest = Diagnose(nodes, t.overload.isSet)
	// The last congested host continues an overload, because its rooms would overload the others again.
	isCongested := t.Latest.IsOverloaded || t.remainingRecoveryTime > 0 && len(t.Latest.CongestedHosts) > 0
	t.overload.recordInput(isCongested, elapsed, overloadStartDelay, overloadEndDelay)
	t.remainingRecoveryTime = max(t.remainingRecoveryTime-elapsed, 0)
	isOverloadLasting := t.overload.isSet && t.Latest.IsOverloaded
	if isOverloadLasting {
		t.remainingRecoveryTime = overloadRecoveryTime
	}
	t.hasSurge = t.surges.recordDiagnosis(&t.Latest, elapsed)
	t.zoneOutages.recordNodes(nodes, elapsed)
	t.backlog.recordDiagnosis(&t.Latest, t.hasSurge || isOverloadLasting, elapsed)
	t.takeover.recordHosts(t.Latest.hosts, elapsed)
	t.massJoin.recordDiagnosis(&t.Latest, nodes, elapsed)
	t.budget.refillBudget(elapsed, t.Latest.memberCounts[protocol.RoleHost], len(t.Latest.machines))
	isUnresponsive := make(map[protocol.NodeID]bool)
	for _, node := range nodes {
		if node.IsDegraded || t.Latest.SlowNodes[node.ID] != "" || t.histories[node.ID] != nil {
			if !node.IsDown { // A store's return from that state would count as a relapse.
				t.setDegraded(&node, node.IsDegraded)
			} else if h := t.histories[node.ID]; h != nil && h.holdAge < maxOutageDetectionTime {
				h.beganWithOutage = true
			}
			isUnresponsive[node.ID] = node.IsUnresponsive
		}
	}
	for id, h := range t.histories {
		// An outage does not explain a fault that preceded it.
		h.sharesZoneOutage = h.sharesZoneOutage || h.holdAge < zoneOutageMemory && t.zoneOutages.hasRecentOutage(h.zone)
		h.holdAge += elapsed
		if isUnresponsive[id] && t.Latest.SlowNodes[id] == "" { // Loss delays heartbeats too, and a missing report is not a good one.
			continue
		}
		reason := t.Latest.SlowNodes[id]
		if h.isDegraded { // Any other host that is cut off cannot hand over its rooms, and must be evicted.
			reason = cmp.Or(t.Latest.CutOffHosts[id], reason)
		}
		h.recordReport(reason, t.Latest.getConfirmationDelay(id), elapsed)
		if reason != "" && t.Latest.StalledNodes[id] && !t.Latest.tentativeStalls[id] { // Those who wait confirm the fault.
			h.fault = hysteresis{isSet: true}
		}
		if h.age > maxHoldTime || h.holdTime == 0 && h.fault == (hysteresis{}) {
			delete(t.histories, id)
		}
	}
}

func (t *Tracker) getHistory(id protocol.NodeID) *history {
	if t.histories == nil {
		t.histories = make(map[protocol.NodeID]*history)
	}
	if t.histories[id] == nil {
		t.histories[id] = new(history)
	}
	return t.histories[id]
}

func (t *Tracker) setDegraded(node *Node, isDegraded bool) {
	h := t.getHistory(node.ID)
	h.zone = node.Zone
	switch {
	case !isDegraded && h.isQuarantined && node.Incarnation == h.evictedIncarnation && h.needsDrain():
		return // Its rejoin as degraded would otherwise count as a relapse. An eviction that never commits ends with its hold.
	case isDegraded && !h.isDegraded:
		if node.Role == protocol.RoleHost {
			t.budget.chargeHost()
		}
		if !h.hasUnresolvedFault { // The same fault is no relapse, however often the other nodes come and go.
			h.holdTime = min(max(holdTimeFactor*h.holdTime, minHoldTime), getMaxHoldTime(node.Role))
		}
		h.hasUnresolvedFault = false
		h.remainingHoldTime = h.holdTime
		h.holdAge = 0
		h.sharesZoneOutage, h.beganWithOutage = false, false
	case !isDegraded:
		if node.Role == protocol.RoleHost && h.isDegraded && h.sharesZoneOutage {
			t.budget.refundHost()
		}
		h.remainingHoldTime, h.isQuarantined = 0, false
		h.hasUnresolvedFault = h.fault.isSet && (h.isDegraded || h.hasUnresolvedFault)
	}
	h.isDegraded = isDegraded
}

func getMaxHoldTime(role protocol.Role) time.Duration {
	if role == protocol.RoleGateway {
		return maxGatewayHoldTime
	}
	return maxHoldTime
}

// getConfirmationDelay returns for how long the node with id must have bad reports to be faulty.
func (d *Diagnosis) getConfirmationDelay(id protocol.NodeID) time.Duration {
	if d.saturatedNodes[id] {
		return saturationConfirmationDelay
	}
	return slowConfirmationDelay
}

// recordReport accounts for a report, which is good if reason is empty.
func (h *history) recordReport(reason string, confirmationDelay, elapsed time.Duration) {
	if reason == "" {
		h.remainingHoldTime = max(h.remainingHoldTime-elapsed, 0)
	} else if h.isDegraded {
		h.remainingHoldTime += badReportWeight * elapsed
	}
	h.remainingHoldTime = min(h.remainingHoldTime, h.getHoldLimit())
	// The reason of a confirmed fault stays, because nodes log each change. Only a symptom is replaced by its cause.
	if !h.fault.isSet || h.reason == reasonStoreStall {
		h.reason = cmp.Or(reason, h.reason)
	}
	h.fault.recordInput(reason != "", elapsed, confirmationDelay, slowConfirmationDelay)
	h.age += elapsed
	if h.needsDrain() {
		h.age = 0
	}
}

func (h *history) getHoldLimit() time.Duration {
	limit := h.holdTime
	if h.beganWithOutage {
		limit = min(limit, minHoldTime)
	}
	if h.sharesZoneOutage {
		limit /= zoneHoldDivisor
	}
	return limit
}

func (h *history) needsDrain() bool { return h.fault.isSet || h.remainingHoldTime > 0 }

// IsOverloaded reports whether [Diagnosis.IsOverloaded] has lasted. Every reaction to a slow
// host is then more work for the others, which sustains the overload.
func (t *Tracker) IsOverloaded() bool { return t.overload.isSet }

// HasSurge reports whether most hosts suddenly send much more than usual. Their loads then say little about the next seconds.
func (t *Tracker) HasSurge() bool { return t.hasSurge }

// HasMassJoin reports whether the gateways have recently gained sockets at a high rate.
func (t *Tracker) HasMassJoin() bool { return t.massJoin.isInProgress() }

// mayBeOverloaded also reports an overload that has not lasted yet. Queues can exceed the host timeout sooner than that.
func (t *Tracker) mayBeOverloaded() bool { return t.overload != hysteresis{} || t.backlog.isPossible() }

// IsPartitionWidespread reports whether too many hosts are cut off, or have recently left service, for independent
// faults. An overloaded store or gateway looks unreachable to some hosts, and moves would add to its load.
func (t *Tracker) IsPartitionWidespread() bool {
	return len(t.Latest.CutOffHosts) > getIndependentFaultLimit(t.Latest.memberCounts[protocol.RoleHost]) || t.budget.isOverdrawn()
}

// RecordEviction quarantines a host that has not exited: it rejoins as degraded. Without rooms it has no
// load and needs neither stores nor gateways, so it would look healthy at once and be given rooms again.
// An exit is no evidence against a machine: a faulty room ends every host that takes it over, until it is isolated.
func (t *Tracker) RecordEviction(node *Node, reason string) {
	if node.Role != protocol.RoleHost || reason == ReasonExit {
		return
	}
	t.budget.recordEviction()
	if reason == ReasonStall {
		t.budget.recordStall()
	}
	if !node.IsDegraded && !t.budget.hasSpareMachine(len(t.Latest.degradedHosts)) {
		t.budget.recordShortage(node.Machine)
		t.releaseRecoveredHosts()
	}
	t.setDegraded(node, true)
	h := t.histories[node.ID]
	h.isQuarantined = true
	h.evictedIncarnation = node.Incarnation
	h.reason = reason
}

// releaseRecoveredHosts ends the hold of the hosts that have been healthy for minRecoveryTime.
// Too few hosts are in service, and swapping one machine for another would add no capacity.
func (t *Tracker) releaseRecoveredHosts() {
	for _, id := range t.Latest.degradedHosts {
		if h := t.histories[id]; h != nil && !h.fault.isSet && h.getHoldLimit()-h.remainingHoldTime >= minRecoveryTime {
			h.remainingHoldTime = 0
		}
	}
}

// isSuspected reports whether the node is degraded as slow, or has had recent bad reports.
func (t *Tracker) isSuspected(id protocol.NodeID) bool {
	h := t.histories[id]
	return h != nil && (h.isDegraded && !h.isQuarantined || h.fault != hysteresis{})
}

// Condition describes a node's recent faults.
type Condition struct {
	// IsFaulty says that the fault lasts. Reason, if not empty, is that of the latest fault.
	IsFaulty bool
	Reason   string
	// RemainingHoldTime is how long a degraded node must still be healthy.
	RemainingHoldTime time.Duration
	// IsReturning says that work should be moved back to the node, up to WorkShare of the mean.
	IsReturning bool
	WorkShare   float64
	// HasRelapsed says that the node has left service twice, the last time for a fault of its own. It lasts for maxHoldTime.
	HasRelapsed bool
	// FollowsZoneOutage says that the node last left service in an outage of its whole zone.
	FollowsZoneOutage bool
}

// GetCondition returns the condition of the node with id.
func (t *Tracker) GetCondition(id protocol.NodeID) Condition {
	h := t.histories[id]
	if h == nil {
		return Condition{WorkShare: 1}
	}
	condition := Condition{IsFaulty: h.fault.isSet, Reason: h.reason, RemainingHoldTime: h.remainingHoldTime, WorkShare: 1}
	if h.holdTime > 0 {
		condition.IsReturning = h.age > 0 && h.age < RampDuration*3/2
		condition.WorkShare = min(float64(h.age)/float64(RampDuration), 1)
		condition.HasRelapsed = h.holdTime > minHoldTime && !h.sharesZoneOutage
		condition.FollowsZoneOutage = h.sharesZoneOutage
	}
	return condition
}

// Candidate is a live node that is not draining.
type Candidate struct {
	ID protocol.NodeID
	// LoadPermille is the node's use of its scarcest resource.
	LoadPermille uint32
}

// SelectDegraded returns those among the candidates of role that should be out of service.
func (t *Tracker) SelectDegraded(role protocol.Role, candidates []Candidate) (selected []protocol.NodeID) {
	var faulty []protocol.NodeID
	totalLoad := 0
	for _, candidate := range candidates {
		totalLoad += int(candidate.LoadPermille)
		if h := t.histories[candidate.ID]; h != nil && h.needsDrain() {
			faulty = append(faulty, candidate.ID)
		}
	}
	slices.SortStableFunc(faulty, func(a, b protocol.NodeID) int { return cmp.Compare(t.getRank(a, role), t.getRank(b, role)) })
	// Silent stores have a limit of their own. Those of a lost zone would otherwise return every slow store to service.
	countsBySilence := map[bool]int{}
	for _, id := range faulty {
		hasCapacity := totalLoad <= maxLoadPermille*(len(candidates)-len(selected)-1)
		h, isSilent := t.histories[id], t.Latest.silentStores[id]
		isNeeded := t.overload.isSet || role == protocol.RoleGateway && !hasCapacity // An overload needs every node.
		staysOut := h.isDegraded && (h.fault.isSet || !isNeeded)
		if countsBySilence[isSilent] < getDegradedLimit(len(candidates)) && (hasCapacity && t.FindDegradationObstacle(role) == "" || staysOut) {
			selected = append(selected, id)
			countsBySilence[isSilent]++
		}
	}
	return selected
}

// FindDegradationObstacle returns why the hosts cannot bear the loss of a further node of role, or "". A store's leaderships move without them.
func (t *Tracker) FindDegradationObstacle(role protocol.Role) Obstacle {
	switch {
	case role == protocol.RoleStore:
	case t.overload.isSet || t.remainingRecoveryTime > 0:
		return obstacleOverload
	case role == protocol.RoleGateway:
	case t.backlog.isPossible():
		return obstacleBacklog
	case t.takeover.explainsQueues():
		return obstacleTakeover
	case !t.budget.allowsDegradation():
		return obstacleBudget
	}
	return ""
}

// ListFaultyStores returns, sorted, the stores that should be out of service and whose fault still lasts.
func (t *Tracker) ListFaultyStores() []protocol.NodeID {
	stores := slicesx.Filter(t.SelectDegraded(protocol.RoleStore, t.Latest.stores), func(id protocol.NodeID) bool { return t.histories[id].fault.isSet })
	slices.Sort(stores)
	return stores
}

// removalRank orders the nodes that compete for the limit of degraded nodes. The lowest go first.
type removalRank int

const (
	// rankUnusable is that of a quarantined host or a stalled store.
	rankUnusable removalRank = iota
	rankStillFaulty
	rankNewlyFaulty
	// rankRecovering is that of a degraded node that looks healthy again.
	rankRecovering
	// rankRelapsed is that of a host or gateway that has been degraded before. It displaces nobody,
	// so a delay that follows the rooms moves them once per node, and then once per hold.
	rankRelapsed
)

func (t *Tracker) getRank(id protocol.NodeID, role protocol.Role) removalRank {
	switch h, isStore := t.histories[id], role == protocol.RoleStore; {
	case h.isQuarantined || isStore && t.Latest.StalledNodes[id]:
		return rankUnusable
	case h.isDegraded && h.fault.isSet:
		return rankStillFaulty
	case h.isDegraded:
		return rankRecovering
	case h.holdTime == 0 || isStore:
		return rankNewlyFaulty
	}
	return rankRelapsed
}
