package controller

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxEvictionRecords bounds [protocol.View.Evictions] when failing nodes keep taking new IDs.
const maxEvictionRecords = 1024

// updateEvictionRecords records the members that d removes against their intent, and clears
// the records that are obsolete. The delta's changes to the members must be final.
func (d *draft) updateEvictionRecords(wallTime time.Time) {
	isJoining := func(id protocol.NodeID) bool {
		return slices.ContainsFunc(d.Members, func(m protocol.Member) bool { return m.ID == id })
	}
	records := d.cluster.view.Evictions
	for _, record := range records {
		if isJoining(record.Member.ID) || d.cluster.isEvictionObsolete(record, wallTime) {
			d.ClearedEvictions = append(d.ClearedEvictions, record.Member.ID)
		}
	}
	capacity := maxEvictionRecords - len(records) + len(d.ClearedEvictions)
	for _, id := range d.Removed {
		if len(d.Evictions) >= capacity {
			return
		}
		p := d.cluster.findMember(id)
		if p == nil || p.Role == protocol.RoleStore || p.heartbeat.Intent == protocol.IntentLeave || isJoining(id) {
			continue
		}
		record := protocol.Eviction{Member: p.Member, Time: wallTime.UnixMilli()}
		record.Member.RoomTypes = nil
		d.Evictions = append(d.Evictions, record)
	}
}

// isEvictionObsolete reports whether the evicted node's ID has rejoined, or the record has expired.
// That of a gateway lasts while a shard has no leader, because a forced recovery must ask that gateway too.
func (c *clusterState) isEvictionObsolete(record protocol.Eviction, wallTime time.Time) bool {
	if c.view.FindByID(record.Member.ID) != nil {
		return true
	}
	isLeaderless := func(shard admin.ShardStatus) bool { return shard.Leader == "" }
	return wallTime.Sub(time.UnixMilli(record.Time)) >= removalRetention &&
		(record.Member.Role != protocol.RoleGateway || !slices.ContainsFunc(c.describeShards(), isLeaderless))
}
