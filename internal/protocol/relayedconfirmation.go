package protocol

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A [Confirmation] travels on the data link, so it cannot tell a late link from a lost owner. The
// heartbeats are a second path, which a gateway uses while that link is late:
//
//	host -- Heartbeat.Ownership --> active controller -- HeartbeatAck.Confirmations --> gateway
//
// The host states that it has begun no handoff, and the controller adds that no view has removed the host.
const (
	// MaxRelayedConfirmationAge is the age from which a [RelayedConfirmation] no longer excludes a handoff.
	// Without delays, one gets up to 250 ms old before the next arrives.
	MaxRelayedConfirmationAge = 500 * time.Millisecond
	// MaxMovedRooms bounds [OwnershipClaim.MovedRooms]. A host that has moved more rooms, as in a drain, makes no claim.
	MaxMovedRooms = 128
)

// RoomDigests is a sorted set of [RoomID.Digest] values. A collision only leaves a room unconfirmed.
type RoomDigests []uint16

// Digest returns the element of [RoomDigests] for r. It uses other bits of the hash than the choice of a shard does.
func (r RoomID) Digest() uint16 { return uint16(r.Hash() >> 24) }

// MayContain reports whether d has the digest of room.
func (d RoomDigests) MayContain(room RoomID) bool {
	if len(d) == 0 {
		return false
	}
	_, isFound := slices.BinarySearch(d, room.Digest())
	return isFound
}

func (d *RoomDigests) VisitFields(c *wire.Codec) { wire.ListFunc(c, (*[]uint16)(d), wire.Uint) }

// OwnershipClaim says that of the rooms with streams, a host has transferred or dropped only MovedRooms in the [StallTimeout]
// before Time, which is on the controller's clock. No gateway waits that long, so one that misses some claims misses no handoff.
type OwnershipClaim struct {
	Time       int64
	MovedRooms RoomDigests
}

func (m *OwnershipClaim) VisitFields(c *wire.Codec) {
	wire.Int(c, &m.Time)
	m.MovedRooms.VisitFields(c)
}

// RelayedConfirmation is the latest [OwnershipClaim] of Host, which the view lists. The claim, and the
// controller's knowledge that this view is the newest, were at most AgeMilliseconds old when it was sent.
type RelayedConfirmation struct {
	Host            Incarnation
	AgeMilliseconds uint32
	MovedRooms      RoomDigests
}

func (m *RelayedConfirmation) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &m.Host)
	wire.Uint(c, &m.AgeMilliseconds)
	m.MovedRooms.VisitFields(c)
}

// skipRetiredFields visits fieldCount fields that are encoded as zero, and reports whether another field follows.
func skipRetiredFields(c *wire.Codec, fieldCount int) bool {
	for ; fieldCount > 0 && c.HasMore(); fieldCount-- {
		var field uint64
		wire.Uint(c, &field)
	}
	return c.HasMore()
}
