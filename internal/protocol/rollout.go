package protocol

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// RolloutState is the stage of a [Rollout].
type RolloutState uint8

const (
	// RolloutRunning gives the cohort to the canary hosts of the build.
	RolloutRunning RolloutState = iota
	// RolloutAborted gives no room to any host of the build.
	RolloutAborted
	// RolloutFinished makes the hosts of the build regular hosts.
	RolloutFinished
)

// MaxBasisPoints is the [Cohort.BasisPoints] that selects every room.
const MaxBasisPoints = 10000

// Rollout is the cluster's latest rollout of a build. It is immutable.
//
// The invariant is that a canary host acquires only the rooms for which [Rollout.Assigns] is true in its
// view, and those whose schema no regular host reads. A regular host may run any other room, even of the cohort.
type Rollout struct {
	Build  string
	State  RolloutState
	Cohort Cohort
	// DisablesAutomaticAbort keeps the rollout running although its cohort fails or is slow.
	DisablesAutomaticAbort bool
	// RaisesSchema says that the build can give rooms a schema that no regular host reads. It needs [Format6].
	RaisesSchema bool
	// Time is when the state or the cohort last changed, in Unix milliseconds.
	Time int64
	// AbortReason is empty unless State is RolloutAborted.
	AbortReason string
}

func (r *Rollout) VisitFields(c *wire.Codec) {
	wire.String(c, &r.Build)
	if wire.Uint(c, &r.State); r.State > RolloutFinished {
		c.Fail()
	}
	wire.Uint(c, &r.Cohort.BasisPoints)
	wire.ListFunc(c, &r.Cohort.Prefixes, wire.String)
	wire.Flags(c, &r.DisablesAutomaticAbort, &r.RaisesSchema)
	wire.Int(c, &r.Time)
	wire.String(c, &r.AbortReason)
}

// HasState reports whether r, which may be nil, is a rollout of build in state.
func (r *Rollout) HasState(build string, state RolloutState) bool {
	return r != nil && r.Build == build && r.State == state
}

// Assigns reports whether r, which may be nil, gives room to the canary hosts of build.
func (r *Rollout) Assigns(room RoomID, build string) bool {
	return r.HasState(build, RolloutRunning) && r.Cohort.Contains(room)
}

// TracksRooms reports whether r, which may be nil, has rooms that may still need a revert.
func (r *Rollout) TracksRooms() bool { return r != nil && r.RaisesSchema && r.State != RolloutFinished }

// RolloutOwner owns the idle rooms that a rollout tracks. [NewIncarnation] never draws it, so any host can replace it.
//
// Invariant: while [Rollout.TracksRooms], no host releases a room whose schema no regular host reads. The owner
// index of each shard therefore has all of them, under a canary host, a removed host or RolloutOwner.
//
// For example, a canary host migrates a room, whose clients then leave. It transfers the room to RolloutOwner and
// forgets it. After an abort, the shard's leader has a canary host activate that room, which reverts and releases it.
const RolloutOwner Incarnation = 4

// IsIdle reports whether the room's last owner has given it up, so that it changes only under a new epoch.
func (h *RoomHeader) IsIdle() bool { return h.Owner == 0 || h.Owner == RolloutOwner }

// RolloutRooms is a store's count of the rooms whose owner is no regular host, in each shard that it leads.
type RolloutRooms struct {
	// RolloutTime is the [Rollout.Time] of the store's view.
	RolloutTime int64
	Shards      []ShardRoomCount
}

func (r *RolloutRooms) VisitFields(c *wire.Codec) {
	wire.Int(c, &r.RolloutTime)
	wire.List(c, &r.Shards)
}

// ShardRoomCount is an element of [RolloutRooms].
type ShardRoomCount struct {
	Shard     ShardID
	RoomCount uint64
}

func (s *ShardRoomCount) VisitFields(c *wire.Codec) {
	wire.Uint(c, &s.Shard)
	wire.Uint(c, &s.RoomCount)
}

// Cohort is the union of a share of all rooms and the rooms whose ID starts with one of Prefixes.
type Cohort struct {
	// BasisPoints is the share, in hundredths of a percent.
	BasisPoints uint32
	Prefixes    []string
}

// Contains depends only on the room's ID, so all nodes agree, and a larger share contains every smaller one.
// Its hash has its own prefix, which makes the share independent of the room's shard and host.
func (c Cohort) Contains(room RoomID) bool {
	return xxhash.Sum64String("cohort:"+string(room))%MaxBasisPoints < uint64(c.BasisPoints) ||
		slices.ContainsFunc(c.Prefixes, func(prefix string) bool { return strings.HasPrefix(string(room), prefix) })
}

// Equal reports whether c and other have the same share and prefixes.
func (c Cohort) Equal(other Cohort) bool {
	return c.BasisPoints == other.BasisPoints && slices.Equal(c.Prefixes, other.Prefixes)
}

// visitRollout visits rollout and the [Member.IsCanary] of members, behind the other fields of a top-level value.
func visitRollout(c *wire.Codec, rollout **Rollout, members []Member) {
	if !c.HasMore() {
		return
	}
	wire.Optional(c, rollout)
	for index := range members {
		wire.Bool(c, &members[index].IsCanary)
	}
}
