package host

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// isolationRetryInterval is the time limit of a request to isolate a room, and the delay before the next.
const isolationRetryInterval = 2 * time.Second

var errHungCode = errors.New("host: a turn or a task that timed out is still running, and only a restart can end it")

// containment decides which rooms the host isolates, and when it must restart.
type containment struct {
	client            admin.Client
	logger            *slog.Logger
	setIsolatedRooms  func(map[protocol.RoomID]bool) // may be nil
	setRecentSuspects func(map[protocol.RoomID]bool) // may be nil
	view              *protocol.View
	// unlistedCauses has the faulty rooms that no view has confirmed yet.
	unlistedCauses map[protocol.RoomID]string
	// isConfirmed has an entry for each isolated room.
	isConfirmed map[protocol.RoomID]bool
	hasHungTask bool
	// hungTickCount counts the consecutive ticks at which a restart was needed and possible.
	hungTickCount    int
	hasRequestedExit bool
}

func newContainment(loop env.Loop, config *Config) *containment {
	return &containment{
		client: admin.Client{Loop: loop, Controllers: config.Controllers, LinkTLS: config.LinkTLS},
		logger: config.Logger, setIsolatedRooms: config.SetIsolatedRooms, setRecentSuspects: config.SetRecentSuspects,
		view: &protocol.View{}, unlistedCauses: map[protocol.RoomID]string{},
	}
}

func (c *containment) isIsolated(room protocol.RoomID) bool {
	_, isIsolated := c.isConfirmed[room]
	return isIsolated
}

// findCause returns "" unless room is confirmed as faulty.
func (c *containment) findCause(room protocol.RoomID) string {
	if entry := c.view.FindIsolatedRoom(room); entry != nil && entry.IsConfirmed {
		return entry.Cause
	}
	return c.unlistedCauses[room]
}

func (c *containment) applyView(view *protocol.View) {
	c.view = view
	isConfirmed := make(map[protocol.RoomID]bool)
	isRecentSuspect := make(map[protocol.RoomID]bool)
	for _, entry := range view.IsolatedRooms {
		if entry.GetEvidence() == protocol.EvidenceRecentTurn && c.unlistedCauses[entry.Room] == "" {
			isRecentSuspect[entry.Room] = true
		}
		isConfirmed[entry.Room] = entry.IsConfirmed
	}
	for room := range c.unlistedCauses {
		if isConfirmed[room] {
			delete(c.unlistedCauses, room)
		}
		isConfirmed[room] = true
	}
	c.isConfirmed = isConfirmed
	if c.setRecentSuspects != nil {
		c.setRecentSuspects(isRecentSuspect)
	}
	if c.setIsolatedRooms != nil {
		c.setIsolatedRooms(isConfirmed)
	}
}

func (c *containment) addFault(fault app.Fault) {
	c.hasHungTask = c.hasHungTask || fault.NeedsRestart
	if c.findCause(fault.Room) != "" {
		return
	}
	c.logger.Error("isolating a room", "room", fault.Room, "cause", fault.Cause)
	c.unlistedCauses[fault.Room] = fault.Cause
	c.applyView(c.view)
	c.requestIsolation(fault.Room)
}

// requestIsolation asks the controllers until a view has confirmed room.
func (c *containment) requestIsolation(room protocol.RoomID) {
	if cause := c.unlistedCauses[room]; cause != "" {
		admin.Start(&c.client, admin.Isolate, admin.IsolateRequest{Room: room, Cause: cause}, isolationRetryInterval, func(struct{}, error) {
			c.client.Loop.AfterFunc(isolationRetryInterval, func() { c.requestIsolation(room) })
		})
	}
}

// advanceTick reports, once, that the host should exit. The cluster must know the faulty rooms by then,
// and needsRestart must last a second, because the hung turn of an isolated room ends with its process.
func (c *containment) advanceTick(needsRestart bool) (isExitDue bool) {
	c.hungTickCount++
	if !needsRestart || len(c.unlistedCauses) > 0 || c.hasRequestedExit {
		c.hungTickCount = 0
		return false
	}
	c.hasRequestedExit = c.hungTickCount == ticksPerSecond
	return c.hasRequestedExit
}

// ReportFault isolates a room: on this host at once, and on the others through the view.
func (h *Host) ReportFault(fault app.Fault) { h.containment.addFault(fault) }

// recordHeartbeat runs on each tick, and for each view, because a new incarnation can own rooms before its first tick.
func (h *Host) recordHeartbeat() {
	if h.config.RecordHeartbeat != nil {
		h.config.RecordHeartbeat(h.agent.Incarnation())
	}
}

// checkHungCode runs on each tick. The last host keeps serving, because its rooms could not move.
func (h *Host) checkHungCode(abandonedTurnCount int) {
	needsRestart := (abandonedTurnCount > 0 || h.containment.hasHungTask) && h.config.RequestExit != nil && h.hasActivePeer()
	if h.containment.advanceTick(needsRestart) {
		h.config.RequestExit(errHungCode)
	}
}

// hasActivePeer reports whether another host takes any room.
func (h *Host) hasActivePeer() bool {
	view := h.agent.View()
	return view != nil && slices.ContainsFunc(view.ListMembers(protocol.RoleHost), func(host *protocol.Member) bool {
		return host.State == protocol.MemberActive && !host.IsCanary && host.Incarnation != h.agent.Incarnation()
	})
}
