package host

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A drain is spread over plannedDrainDuration. Finishing sooner would only take capacity from edits.
	plannedDrainDuration = 2500 * time.Millisecond
	// maxDrainTargets bounds the hosts that share one drain. Each costs two links, with their TLS handshakes and keepalives.
	maxDrainTargets = 16
	// shutdownLogTicks is the period of the message about a shutdown that makes no progress.
	shutdownLogTicks = 5 * ticksPerSecond
)

var errDraining = errors.New("the host is draining")

// shutdown is the progress of [Host.Shutdown].
type shutdown struct {
	callbacks    []func(error)
	minRoomCount int
	moveCount    uint64
	stalledTicks int // since minRoomCount last fell, moveCount rose or a revert progressed
	startTime    env.Instant
	isLeaving    bool
}

// Shutdown implements [node.Node]. It moves every room to another host, lets downloads finish, leaves the
// cluster and closes the host. If no room has moved for Config.ShutdownTimeout, it
// gives up with an error. The remaining rooms then lose nothing that was
// acknowledged, and continue when a host takes them over.
func (h *Host) Shutdown(done func(error)) {
	if h.isClosed {
		h.loop.Defer(func() { done(nil) })
		return
	}
	if h.shutdown == nil {
		h.shutdown = &shutdown{minRoomCount: len(h.rooms.Items), startTime: h.loop.Now()}
		h.agent.RequestDrain()
		h.updateDrain()
		h.loop.Defer(h.advanceShutdown)
	}
	h.shutdown.callbacks = append(h.shutdown.callbacks, done)
}

// isDraining reports whether the host gives away its rooms and takes no others.
// During Shutdown it serves normally until the controller grants the drain, unless
// there is no controller.
func (h *Host) isDraining() bool {
	if self := h.agent.Self(); self != nil && (self.State == protocol.MemberDraining || self.State == protocol.MemberDegraded) {
		return true
	}
	return h.shutdown != nil &&
		(h.shutdown.isLeaving || h.mover.isDraining || !h.hasController())
}

// updateDrain starts or cancels the moves of all rooms.
func (h *Host) updateDrain() {
	m := &h.mover
	wasDraining := m.isDraining
	m.isDraining = h.isDraining()
	if !m.isDraining || wasDraining {
		return
	}
	m.drainTargets = nil
	if h.shutdown != nil {
		h.shutdown.stalledTicks = 0 // The wait for this drain had a longer timeout.
	}
	h.logger.Info("draining", "room_count", len(h.rooms.Items))
	m.plannedDrainEnd = h.loop.Now().Add(plannedDrainDuration)
	h.startTaskWait()
	if view := h.agent.View(); view != nil { // otherwise no room serves yet
		rooms := listInDrainOrder(h.rooms.Items, max(view.DataShardCount(), 1), h.loop.Rand())
		if h.agent.IsDegraded() { // Every edit is slow until its room has left, and most rooms are idle.
			slices.SortStableFunc(rooms, func(a, b *room) int { return cmp.Compare(b.getLastUse(), a.getLastUse()) })
		}
		for _, r := range rooms {
			m.drainRoom(r)
		}
	}
}

// getLastUse returns zero for a hibernated room.
func (r *room) getLastUse() env.Instant {
	if r.activity == nil {
		return 0
	}
	return r.activity.lastUsed
}

// listInDrainOrder groups rooms by shard. Moves that start together then share one log
// entry, complete together, and share their writes to each gateway. The order is otherwise
// random, because rooms of similar age are often similarly busy, and other hosts may drain too.
func listInDrainOrder(rooms []*room, shardCount int, random *rand.Rand) []*room {
	groups, groupIndexes := make([][]*room, shardCount), random.Perm(shardCount)
	for _, index := range random.Perm(len(rooms)) {
		r := rooms[index]
		group := &groups[groupIndexes[r.id.Shard(shardCount)-1]]
		*group = append(*group, r)
	}
	return slices.Concat(groups...)
}

// mustLeave reports whether the room serves on a host that is draining or has the wrong build.
func (r *room) mustLeave() bool {
	return r.phase == phaseServing && (r.host.mover.isDraining || r.belongsToOtherBuild())
}

// moveOrRelease moves a room that must leave, or releases it if nothing needs it to have an owner.
func (r *room) moveOrRelease() {
	m := &r.host.mover
	r.resumeIfRevertedInVain()
	if !r.mustLeave() || r.revertIfNeeded() {
		return
	}
	member := r.chooseDrainTarget()
	switch {
	case r.host.store.IsShardOverdue(r.id): // A transfer would shorten the clients' deadline, and a release would only wait.
		m.postponed = append(m.postponed, r)
	case r.isReleasable() && (member == nil || !r.hasImminentAlarm()):
		m.leaving.Add(r)
		r.releaseOwnership(r.restartActivation)
	case member == nil || r.outgoing != nil:
		m.postponed = append(m.postponed, r)
	default:
		r.startMove(member, awaitTasks, func(err error) {
			if err != nil {
				m.postponed = append(m.postponed, r)
			}
		})
	}
}

// chooseDrainTarget is like chooseTarget, but exceeds maxDrainTargets only if none of those can take the room.
func (r *room) chooseDrainTarget() *protocol.Member {
	m := &r.host.mover
	if len(m.drainTargets) >= maxDrainTargets {
		if member := r.chooseAmongDrainTargets(); member != nil {
			return member
		}
	}
	member := r.chooseTarget()
	if member != nil && !member.IsCanary && !m.isDraining && !r.host.agent.Self().IsCanary {
		return nil // No canary host accepts the room now, and another regular host is no better than this one.
	}
	if member != nil && !m.isDraining && !r.host.agent.View().MayRun(member, r.id) {
		return nil // That canary host could only revert the room too.
	}
	if member != nil && !slices.Contains(m.drainTargets, member.Incarnation) {
		m.drainTargets = append(m.drainTargets, member.Incarnation)
	}
	return member
}

// chooseAmongDrainTargets returns nil if none of the drain's targets can take the room.
//
// A window has few preferred hosts, and their weights assume that all its other hosts take rooms too.
// With windows, a target therefore stands in only for a host of the same weight.
func (r *room) chooseAmongDrainTargets() *protocol.Member {
	m, view := &r.host.mover, r.host.agent.View()
	var replaced *protocol.Member
	if view.HasWindow(r.id) {
		replaced = r.chooseTarget()
	}
	return view.PlaceRoomAmong(r.id, r.getMetadata().Schema, func(host protocol.Incarnation) bool {
		return slices.Contains(m.drainTargets, host) && m.targets[host].acceptsOffers() &&
			(replaced == nil || view.FindByIncarnation(host).Weight == replaced.Weight)
	})
}

func (r *room) isReleasable() bool { return len(r.streams) == 0 && r.isQuiescent() }

// tickShutdown reports a shutdown that makes no progress, and eventually ends it.
func (h *Host) tickShutdown() {
	s := h.shutdown
	if s == nil || s.isLeaving {
		return
	}
	s.stalledTicks++
	h.advanceShutdown()
	if roomCount := len(h.rooms.Items); roomCount > 0 && s.stalledTicks%shutdownLogTicks == ticksPerSecond {
		h.logger.Warn("shutdown is waiting to move rooms", "room_count", roomCount,
			"reason", h.explainStall(), "shutdown_timeout", h.config.ShutdownTimeout)
	} else if roomCount == 0 && !s.isLeaving && s.stalledTicks%shutdownLogTicks == ticksPerSecond {
		h.logger.Info("shutdown is waiting for downloads", "blob_bytes", h.blobs.GetSize())
	}
}

// prolongShutdown counts a committed step of a revert as progress, for up to [protocol.MaxShutdownTransferTime].
func (h *Host) prolongShutdown() {
	if s := h.shutdown; s != nil && h.loop.Now().Sub(s.startTime) < protocol.MaxShutdownTransferTime {
		s.stalledTicks = 0
	}
}

func (h *Host) explainStall() string {
	if !h.hasActivePeer() {
		return "there is no other active host; start one to keep the sockets open"
	}
	return cmp.Or(h.agent.Notice(), "the other hosts refuse the rooms, or the store is unavailable")
}

func (h *Host) advanceShutdown() {
	s := h.shutdown
	if s.isLeaving || h.isClosed {
		return
	}
	roomCount := len(h.rooms.Items)
	// Rooms arrive while the host waits for other drains, which are then making progress.
	if moveCount := h.mover.movedInCount + h.mover.movedOutCount; roomCount < s.minRoomCount || moveCount > s.moveCount {
		s.minRoomCount, s.moveCount, s.stalledTicks = roomCount, moveCount, 0
	}
	if len(h.mover.taskWait.rooms.Items) > 0 {
		s.stalledTicks = 0 // That wait has its own timeout.
	}
	stalledFor := time.Duration(s.stalledTicks) * tickInterval
	isInUse := func(r *room) bool { return !r.isReleasable() }
	switch {
	case roomCount == 0 || !h.hasActivePeer() && !slices.ContainsFunc(h.rooms.Items, isInUse):
		if !h.isServingDownloads(stalledFor) {
			h.leaveCluster(nil)
		}
	case stalledFor >= h.getStallTimeout():
		h.leaveCluster(fmt.Errorf("host: %d rooms did not move within the shutdown timeout of %v: %s",
			roomCount, h.config.ShutdownTimeout, h.explainStall()))
	}
}

// getStallTimeout is longer while the host waits for its turn to drain, because the drain ahead may be waiting for tasks.
func (h *Host) getStallTimeout() time.Duration {
	isDraining := func(host *protocol.Member) bool { return host.State == protocol.MemberDraining }
	if view := h.agent.View(); !h.mover.isDraining && view != nil && slices.ContainsFunc(view.ListMembers(protocol.RoleHost), isDraining) {
		return h.config.ShutdownTimeout + h.config.TaskDrainTimeout
	}
	return h.config.ShutdownTimeout
}

// isServingDownloads reports whether a host that has had no rooms for idleDuration must stay for its blobs.
func (h *Host) isServingDownloads(idleDuration time.Duration) bool {
	stallDuration := min(idleDuration, h.loop.Now().Sub(h.blobs.GetLastReadTime()))
	return !h.blobs.IsEmpty() && stallDuration < h.config.ShutdownTimeout && idleDuration < protocol.MaxShutdownTransferTime
}

func (h *Host) leaveCluster(err error) {
	h.shutdown.isLeaving = true
	h.agent.Leave(func() {
		h.Close()
		for _, done := range h.shutdown.callbacks {
			done(err)
		}
	})
}
