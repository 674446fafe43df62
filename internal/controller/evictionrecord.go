package controller

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// maxHostEvictionRecords bounds the hosts in [protocol.View.Evictions] when failing ones keep taking new IDs.
const maxHostEvictionRecords = 1024

// updateEvictionRecords records the members that d removes against their intent, and clears
// the records that are obsolete. The delta's changes to the members must be final.
//
// The record of a gateway never expires: the gateway may only be cut off, so a forced recovery must ask it.
func (d *draft) updateEvictionRecords(wallTime time.Time) {
	isJoining := func(id protocol.NodeID) bool {
		return slices.ContainsFunc(d.Members, func(m protocol.Member) bool { return m.ID == id })
	}
	records := d.cluster.view.Evictions
	for _, record := range records {
		id := record.Member.ID
		if isJoining(id) || d.cluster.view.FindByID(id) != nil || isHostEviction(record) && !isEvictionRecent(record, wallTime) {
			d.ClearedEvictions = append(d.ClearedEvictions, id)
		}
	}
	hostCount := slicesx.Count(records, func(record protocol.Eviction) bool {
		return isHostEviction(record) && !slices.Contains(d.ClearedEvictions, record.Member.ID)
	})
	for _, id := range d.Removed {
		p := d.cluster.findMember(id)
		if p == nil || p.Role == protocol.RoleStore || p.heartbeat.Intent == protocol.IntentLeave || isJoining(id) {
			continue
		}
		record := protocol.Eviction{Member: p.Member, Time: wallTime.UnixMilli()}
		record.Member.RoomTypes = nil
		if isHostEviction(record) {
			if hostCount++; hostCount > maxHostEvictionRecords {
				continue
			}
		}
		d.Evictions = append(d.Evictions, record)
	}
}

// forgetEvictedGateway clears the record of id on the operator's word that it is stopped. It reports whether one existed.
func (d *draft) forgetEvictedGateway(id protocol.NodeID) bool {
	isRecorded := slices.ContainsFunc(d.cluster.view.Evictions, func(record protocol.Eviction) bool {
		return record.Member.ID == id && !isHostEviction(record)
	})
	if isRecorded {
		d.ClearedEvictions = append(d.ClearedEvictions, id)
	}
	return isRecorded
}

func isHostEviction(record protocol.Eviction) bool { return record.Member.Role == protocol.RoleHost }

func isEvictionRecent(record protocol.Eviction, wallTime time.Time) bool {
	return wallTime.Sub(time.UnixMilli(record.Time)) < removalRetention
}
