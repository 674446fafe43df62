package protocol

import (
	"cmp"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// TypeCrashEvidence is the only message on a control link from [RoleMonitor] to a controller.
const TypeCrashEvidence MessageType = 150

func init() { registerMessage[CrashEvidence]() }

// MaxIsolatedRooms bounds [View.IsolatedRooms].
const MaxIsolatedRooms = 4096

// Evidence is the kind of evidence against an isolated room.
type Evidence uint8

const (
	// EvidenceRunning makes a suspect of a room whose code was running, or had allocated much, when its host failed.
	EvidenceRunning Evidence = iota
	// EvidenceRecentTurn makes a suspect of a room that was idle when its host failed, but had run shortly before.
	EvidenceRecentTurn
	// EvidenceConfirmed says that the room caused the failure.
	EvidenceConfirmed
)

// recentTurnPrefix encodes EvidenceRecentTurn in [IsolatedRoom.Cause]. Stored views and the
// messages of 0.5.0 have no other field for it, so this text must not change.
const recentTurnPrefix = "it was among the last to run before host "

// DescribeRecentTurn returns the cause of a room with [EvidenceRecentTurn]. failure completes "host HOST ...".
func DescribeRecentTurn(host NodeID, failure string) string {
	return recentTurnPrefix + string(host) + " " + failure
}

// IsolatedRoom is a room whose code every host runs in a child process.
type IsolatedRoom struct {
	Room RoomID
	// IsConfirmed says that the room caused the failure. Otherwise it is a suspect:
	// its code was running when a host failed.
	IsConfirmed bool
	Cause       string
	// Time is when a controller listed the room, in Unix milliseconds.
	Time int64
}

// GetEvidence returns the kind of evidence that r.Cause describes.
func (r *IsolatedRoom) GetEvidence() Evidence {
	switch {
	case r.IsConfirmed:
		return EvidenceConfirmed
	case strings.HasPrefix(r.Cause, recentTurnPrefix):
		return EvidenceRecentTurn
	default:
		return EvidenceRunning
	}
}

func (r *IsolatedRoom) VisitFields(c *wire.Codec) {
	wire.String(c, &r.Room)
	wire.Bool(c, &r.IsConfirmed)
	wire.String(c, &r.Cause)
	wire.Int(c, &r.Time)
}

// FindIsolatedRoom returns the entry of room, or nil.
func (v *View) FindIsolatedRoom(room RoomID) *IsolatedRoom {
	index, isFound := slices.BinarySearchFunc(v.IsolatedRooms, room, func(entry IsolatedRoom, room RoomID) int {
		return cmp.Compare(entry.Room, room)
	})
	if !isFound {
		return nil
	}
	return &v.IsolatedRooms[index]
}

// VisitTrailingFields visits what [View.VisitFields] omits. It must end a top-level value.
func (v *View) VisitTrailingFields(c *wire.Codec) {
	if c.HasMore() {
		wire.List(c, &v.IsolatedRooms)
	}
	visitTypeSettings(c, v.Members...)
	v.Format.VisitTrailingField(c)
	if c.HasMore() {
		wire.List(c, &v.Evictions)
	}
	visitRollout(c, &v.Rollout, v.Members)
	if c.HasMore() {
		wire.ListFunc(c, &v.KnownTypes, wire.String)
	}
	if c.HasMore() {
		wire.Bool(c, &v.HasHostWindows)
	}
	visitUndrainViews(c, v.Members, v.Restores != RestoreState{})
	v.Restores.VisitTrailingFields(c)
}

func (d *ViewDelta) applyIsolation(base []IsolatedRoom) []IsolatedRoom {
	if len(d.ReleasedRooms)+len(d.IsolatedRooms) == 0 {
		return base
	}
	isSuperseded := make(map[RoomID]bool)
	for _, room := range d.ReleasedRooms {
		isSuperseded[room] = true
	}
	for _, entry := range d.IsolatedRooms {
		isSuperseded[entry.Room] = true
	}
	rooms := slices.DeleteFunc(slices.Clone(base), func(entry IsolatedRoom) bool { return isSuperseded[entry.Room] })
	rooms = append(rooms, d.IsolatedRooms...)
	slices.SortFunc(rooms, func(a, b IsolatedRoom) int { return cmp.Compare(a.Room, b.Room) })
	return rooms
}

// CrashEvidence names the rooms to isolate if Host leaves the view. It replaces the
// link's previous message. A host's monitor sends one without rooms as soon as it connects, so
// a controller that sees the host exit waits for the link to close, or for the host's
// timeout. The view that removes the host then lists the rooms, and no next owner runs them first.
type CrashEvidence struct {
	Host  Incarnation
	Rooms []IsolatedRoom
	// RefutedCause, unless it is empty, releases the suspects that have this cause, because the host has survived it.
	RefutedCause string
	// RecentRooms has the rooms that ran on Host, the latest first, if its own code ended it and no crash report names a room.
	// They become suspects, with RecentCause, only if they also ran on another host that ended in that way.
	RecentRooms []RoomID
	RecentCause string
}

func (*CrashEvidence) Type() MessageType { return TypeCrashEvidence }

func (m *CrashEvidence) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &m.Host)
	wire.List(c, &m.Rooms)
	if c.HasMoreIf(m.RefutedCause != "" || len(m.RecentRooms) > 0) {
		wire.String(c, &m.RefutedCause)
	}
	if c.HasMoreIf(len(m.RecentRooms) > 0) {
		wire.ListFunc(c, &m.RecentRooms, wire.String)
		wire.String(c, &m.RecentCause)
	}
}
