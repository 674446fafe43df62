package protocol

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// ViewVersion numbers the views of a cluster from 1.
type ViewVersion uint64

// View is the membership of a cluster and the placement of its shards. The active
// controller commits a view before it publishes it, so a version has one content.
// An incarnation that has left the view never returns. A View is immutable.
type View struct {
	Cluster ClusterID
	Version ViewVersion
	Members []Member
	// Shards is indexed by ShardID, so it starts with the system shard.
	Shards []ShardPlacement
	// IsolatedRooms is sorted by room.
	IsolatedRooms []IsolatedRoom
	// Format is the newest format that a node may write. Every member reads it, and so does every
	// member of a later view. It is zero until a controller that knows of formats has set it.
	Format Format
	// Evictions is sorted by ID.
	Evictions []Eviction
	// Rollout is nil until the first rollout starts.
	Rollout *Rollout
	// KnownTypes has the names of the room types that a host has, or has had within [TypeRetention].
	KnownTypes []string
	// HasHostWindows says that every node places each room among a few hosts, as package hostring describes.
	HasHostWindows bool
	Restores       RestoreState
}

// TypeRetention is the least time for which a room type stays known after its last host has left, since that host may be restarting.
const TypeRetention = 10 * time.Minute

// DataShardCount returns the number of shards that rooms hash to.
func (v *View) DataShardCount() int { return len(v.Shards) - 1 }

// HasReplicasOn reports whether any shard is placed on store.
func (v *View) HasReplicasOn(store NodeID) bool {
	return slices.ContainsFunc(v.Shards, func(placement ShardPlacement) bool { return slices.Contains(placement.Stores, store) })
}

func (v *View) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &v.Cluster)
	wire.Uint(c, &v.Version)
	wire.List(c, &v.Members)
	wire.List(c, &v.Shards)
}

// MemberState says what work a member may be given.
type MemberState uint8

const (
	// MemberActive takes new work.
	MemberActive MemberState = iota
	// MemberDraining serves what it has and hands it to other members.
	MemberDraining
	// MemberDown is a store that does not heartbeat. Unlike the other roles, a
	// store stays in the view until it is decommissioned, because its disk matters.
	MemberDown
	// MemberDegraded is much slower than the other members of its role, or was cut off. A host hands
	// over its rooms and a store its leaderships. A gateway fails readiness while the fault lasts.
	MemberDegraded
)

// Member is one node in a view.
type Member struct {
	ID          NodeID
	Role        Role
	Incarnation Incarnation
	State       MemberState
	// Address is where the node accepts links, or for a gateway, clients.
	Address string
	// Zone and Machine are the node's failure domains.
	Zone, Machine string
	// Build identifies the node's executable.
	Build string
	// JoinedView is the first view that listed Incarnation.
	JoinedView ViewVersion
	// Weight is a host's relative share of new rooms.
	Weight uint32
	// RoomTypes lists what a host can run.
	RoomTypes []RoomType
	// IsCanary says that a host takes only the rooms that [View.Rollout] assigns to its build. It is encoded by visitRollout.
	IsCanary bool
	// UndrainView is the view of the last undrain of Incarnation, or zero. It is encoded by visitUndrainViews.
	UndrainView ViewVersion
}

// visitUndrainViews visits the [Member.UndrainView] of members, behind the other fields of a top-level value.
// They are omitted if all are zero, unless hasLaterFields is set.
func visitUndrainViews(c *wire.Codec, members []Member, hasLaterFields bool) {
	if c.HasMoreIf(hasLaterFields || slices.ContainsFunc(members, func(member Member) bool { return member.UndrainView != 0 })) {
		for index := range members {
			wire.Uint(c, &members[index].UndrainView)
		}
	}
}

func (m *Member) VisitFields(c *wire.Codec) {
	wire.String(c, &m.ID)
	wire.String(c, &m.Role)
	wire.Fixed64(c, &m.Incarnation)
	wire.Uint(c, &m.State)
	wire.String(c, &m.Address)
	wire.String(c, &m.Zone)
	wire.String(c, &m.Machine)
	wire.String(c, &m.Build)
	wire.Uint(c, &m.JoinedView)
	wire.Uint(c, &m.Weight)
	wire.List(c, &m.RoomTypes)
}

// RoomType is a room type that an application defines, with its schema version.
type RoomType struct {
	Name   string
	Schema uint32
	// Settings is encoded by visitTypeSettings.
	Settings EncodedTypeSettings
}

func (t *RoomType) VisitFields(c *wire.Codec) {
	wire.String(c, &t.Name)
	wire.Uint(c, &t.Schema)
}

// ShardPlacement is the desired state of a shard. The shard's leader changes the
// Raft configuration and transfers leadership until they match it.
type ShardPlacement struct {
	Stores          []NodeID
	PreferredLeader NodeID
}

func (p *ShardPlacement) VisitFields(c *wire.Codec) {
	wire.ListFunc(c, &p.Stores, wire.String)
	wire.String(c, &p.PreferredLeader)
}
