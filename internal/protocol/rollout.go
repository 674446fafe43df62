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
// view. A regular host may run any room, so a cohort does not depend on the canary hosts for its availability.
type Rollout struct {
	Build  string
	State  RolloutState
	Cohort Cohort
	// DisablesAutomaticAbort keeps the rollout running although its cohort fails or is slow.
	DisablesAutomaticAbort bool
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
	wire.Bool(c, &r.DisablesAutomaticAbort)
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
