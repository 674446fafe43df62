package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// ViewDelta turns the view with Version-1 into the view with Version.
type ViewDelta struct {
	Cluster ClusterID
	Version ViewVersion
	// Removed is applied before Members, which are added or replace those with the same ID.
	Removed []NodeID
	Members []Member
	Shards  []ShardChange
	// ReleasedRooms and IsolatedRooms change [View.IsolatedRooms] in the same way.
	ReleasedRooms []RoomID
	IsolatedRooms []IsolatedRoom
	// Format is that of the resulting view, also if it is unchanged.
	Format Format
	// ClearedEvictions are removed from [View.Evictions], and then Evictions are added.
	ClearedEvictions []NodeID
	Evictions        []Eviction
	// Rollout replaces [View.Rollout], unless it is nil.
	Rollout *Rollout
	// KnownTypes, HasHostWindows and Restores are those of the resulting view, also if they are unchanged.
	KnownTypes     []string
	HasHostWindows bool
	Restores       RestoreState
}

func (*ViewDelta) Type() MessageType { return TypeViewDelta }

func (d *ViewDelta) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &d.Cluster)
	wire.Uint(c, &d.Version)
	wire.ListFunc(c, &d.Removed, wire.String)
	wire.List(c, &d.Members)
	wire.List(c, &d.Shards)
	if c.HasMore() {
		wire.ListFunc(c, &d.ReleasedRooms, wire.String)
		wire.List(c, &d.IsolatedRooms)
	}
	visitTypeSettings(c, d.Members...)
	d.Format.VisitTrailingField(c)
	if c.HasMore() {
		wire.ListFunc(c, &d.ClearedEvictions, wire.String)
		wire.List(c, &d.Evictions)
	}
	visitRollout(c, &d.Rollout, d.Members)
	if c.HasMore() {
		wire.ListFunc(c, &d.KnownTypes, wire.String)
	}
	if c.HasMore() {
		wire.Bool(c, &d.HasHostWindows)
	}
	visitUndrainViews(c, d.Members, d.Restores != RestoreState{})
	d.Restores.VisitTrailingFields(c)
}

// IsEmpty reports whether d changes no member, shard, isolated room or rollout. Obsolete eviction records are no
// reason for a view: ClearedEvictions waits for another change, and Evictions implies one.
func (d *ViewDelta) IsEmpty() bool {
	changeCount := len(d.Removed) + len(d.Members) + len(d.Shards) + len(d.ReleasedRooms) + len(d.IsolatedRooms) + len(d.ClearedEvictions)
	return changeCount == 0 && d.Rollout == nil
}

// ApplyTo returns the successor of base, with its members sorted by ID.
func (d *ViewDelta) ApplyTo(base *View) (*View, error) {
	if base.Cluster != d.Cluster || base.Version+1 != d.Version {
		return nil, fmt.Errorf("delta %d of cluster %016x does not follow view %d of cluster %016x",
			d.Version, d.Cluster, base.Version, base.Cluster)
	}
	isSuperseded := make(map[NodeID]bool, len(d.Removed)+len(d.Members))
	for _, id := range d.Removed {
		isSuperseded[id] = true
	}
	for _, member := range d.Members {
		isSuperseded[member.ID] = true
	}
	members := append(make([]Member, 0, len(base.Members)+len(d.Members)), base.Members...)
	members = slices.DeleteFunc(members, func(m Member) bool { return isSuperseded[m.ID] })
	members = append(members, d.Members...)
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })

	shards := base.Shards
	if len(d.Shards) > 0 {
		shards = slices.Clone(shards)
	}
	for _, change := range d.Shards {
		if int(change.Shard) >= len(shards) {
			return nil, fmt.Errorf("delta %d changes shard %d, but the view has %d shards", d.Version, change.Shard, len(shards))
		}
		shards[change.Shard] = change.Placement
	}
	return &View{
		Cluster: d.Cluster, Version: d.Version, Format: d.Format, Rollout: cmp.Or(d.Rollout, base.Rollout), KnownTypes: d.KnownTypes,
		Members: members, Shards: shards, IsolatedRooms: d.applyIsolation(base.IsolatedRooms), Evictions: d.applyEvictions(base.Evictions),
		HasHostWindows: d.HasHostWindows, Restores: d.Restores,
	}, nil
}

// ShardChange replaces the placement of a shard.
type ShardChange struct {
	Shard     ShardID
	Placement ShardPlacement
}

func (s *ShardChange) VisitFields(c *wire.Codec) {
	wire.Uint(c, &s.Shard)
	s.Placement.VisitFields(c)
}
