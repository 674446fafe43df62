package host

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// workPeriodTicks is the half-life of a workMeter.
	workPeriodTicks = 2 * ticksPerSecond
	// The loop's approximate nanoseconds for a turn, for sending one output or presence
	// value to one gateway, and for a byte.
	turnWork     = 2000
	deliveryWork = 200
	byteWork     = 1
	// Rooms with timers are shed only if they provide the ordered load divided by minTimerShedDivisor.
	minTimerShedDivisor = 4
)

// workMeter estimates a room's recent CPU use: the measured time of its turns, and the loop's work for their effects.
type workMeter struct {
	work, period int
}

func (m *workMeter) getWork(tickCount int) int {
	return m.work >> (tickCount/workPeriodTicks - m.period)
}

func (m *workMeter) addWork(tickCount, work int) {
	m.work, m.period = m.getWork(tickCount)+work, tickCount/workPeriodTicks
}

func estimateWork(effects *app.Effects, eventCount, streamCount int) int {
	return turnWork*eventCount + deliveryWork*streamCount*(len(effects.Outputs)+len(effects.Presence)) +
		byteWork*(app.MeasureWrites(effects.Writes)+app.MeasureOutputs(effects.Outputs))
}

// shedCandidate is a room with its use of the resource that is being shed.
type shedCandidate struct {
	room *room
	load int
}

func (r *room) measureLoad(resource protocol.Resource) int {
	switch resource {
	case protocol.ResourceCPU:
		return r.activity.work.getWork(r.host.tickCount)
	case protocol.ResourceMemory:
		return r.activity.cacheBytes
	}
	return 1
}

// listShedCandidates returns the movable rooms, largest first, and the load of all rooms.
func (h *Host) listShedCandidates(resource protocol.Resource) (candidates []shedCandidate, totalLoad int) {
	rooms := h.awakeRooms.Items
	if resource == protocol.ResourceRooms {
		rooms = h.rooms.Items
	}
	for _, r := range rooms {
		load := r.measureLoad(resource)
		totalLoad += load
		if load > 0 && r.phase == phaseServing && r.outgoing == nil && !r.hasTasks() && !r.hasIncomingCopy() {
			candidates = append(candidates, shedCandidate{r, load})
		}
	}
	slices.SortFunc(candidates, func(a, b shedCandidate) int { return cmp.Compare(b.load, a.load) })
	return candidates, totalLoad
}

// shedLoad fills each share with the largest rooms that fit, which takes few moves.
// It never exceeds a share, because that would only move the overload.
func (h *Host) shedLoad(order *protocol.Order, done func()) {
	candidates, totalLoad := h.listShedCandidates(order.Resource)
	remaining, orderedLoad := make([]int, len(order.Shares)), 0
	for index, share := range order.Shares {
		remaining[index] = totalLoad * int(share.Permille) / 1000
		orderedLoad += remaining[index]
	}
	moveCount := 0
	finishMove := func(error) {
		moveCount--
		if moveCount == 0 {
			done()
		}
	}
	var timerCandidates []shedCandidate
	candidates = slices.DeleteFunc(candidates, func(candidate shedCandidate) bool {
		if candidate.room.hasTimers() {
			timerCandidates = append(timerCandidates, candidate)
		}
		return candidate.room.hasTimers()
	})
	requests, _ := fillShares(candidates, order.Shares, remaining)
	// A move ends a room's timers. Beside one busy room that fits no share, that would end those of all others for no gain.
	if timerRequests, load := fillShares(timerCandidates, order.Shares, remaining); load > 0 && load >= orderedLoad/minTimerShedDivisor {
		h.logger.Warn("shedding rooms with timers; the next owner constructs their instances again", "room_count", len(timerRequests))
		requests = append(requests, timerRequests...)
	}
	moveCount = len(requests)
	for _, request := range requests {
		request.done = finishMove
		h.mover.requests.AddItem(request)
	}
	if len(requests) == 0 {
		done()
	}
}

// fillShares subtracts the load of the rooms that it selects from remaining, and returns its sum.
func fillShares(candidates []shedCandidate, shares []protocol.ShedShare, remaining []int) (requests []moveRequest, load int) {
	for _, candidate := range candidates {
		for index, share := range shares {
			if remaining[index] >= candidate.load && !candidate.room.wouldLeaveWindow(share.Target) {
				remaining[index] -= candidate.load
				load += candidate.load
				requests = append(requests, moveRequest{room: candidate.room, target: share.Target})
				break
			}
		}
	}
	return requests, load
}

// wouldLeaveWindow reports whether a move to target would take the room out of its window of hosts.
// A room that is outside already, such as one that was placed before the cluster had windows, may move anywhere.
func (r *room) wouldLeaveWindow(target protocol.Incarnation) bool {
	view := r.host.agent.View()
	return view.IsOutsideWindow(r.id, target) && !view.IsOutsideWindow(r.id, r.host.agent.Incarnation())
}
