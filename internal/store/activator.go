package store

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

const (
	activationInterval = 100 * time.Millisecond
	// activationRepeatDelay is the least time between two Activate messages for the same cause.
	activationRepeatDelay = 2 * time.Second
	// ownedAlarmDelay leaves an alarm to the timer of its room's live owner.
	ownedAlarmDelay = time.Second
	// maxScanEntries bounds one step of a scan, so that the shards share the rate.
	maxScanEntries = 32
)

// activator scans the indexes of the led shards in turn, and asks hosts to activate the
// rooms that have a due alarm or a removed owner. Each scan continues from a cursor,
// so rooms that no host can run do not block those behind them.
type activator struct {
	store *Store
	// budget is the number of index entries that may still be examined. A deficit carries over.
	budget float64
	// remainingShards have not had their turn in the current cycle.
	remainingShards []protocol.ShardID
	isScanning      bool
	hostLinks       map[protocol.Incarnation]*link.Link
}

// indexScan is the progress of the passes over one index of one shard.
type indexScan struct {
	// cursor is zero between passes.
	cursor roomstate.IndexEntry
	// nextPassTime is the earliest start of the next pass.
	nextPassTime env.Instant
	// sendTimes has the entries for which Activate was sent recently.
	sendTimes map[roomstate.IndexEntry]env.Instant
}

func newIndexScan() indexScan { return indexScan{sendTimes: map[roomstate.IndexEntry]env.Instant{}} }

func (a *activator) refillBudget() {
	a.budget = min(a.budget, 0) + a.getIntervalBudget()
	a.scanNextShard()
}

// scanNextShard starts one step for the next shard that has work.
func (a *activator) scanNextShard() {
	for range len(a.remainingShards) + len(a.store.leaders) {
		if a.isScanning || a.budget <= 0 || a.store.agent.View() == nil {
			return
		}
		if len(a.remainingShards) == 0 {
			a.remainingShards = slices.Sorted(maps.Keys(a.store.leaders))
		}
		if l := a.store.leaders[a.remainingShards[0]]; l != nil && l.shard != protocol.SystemShard {
			a.isScanning = a.scanShard(l)
		}
		a.remainingShards = a.remainingShards[1:]
	}
}

// scanShard reports whether it started a step. The two indexes alternate in precedence.
func (a *activator) scanShard(l *leader) bool {
	l.prefersAlarms = !l.prefersAlarms
	if l.prefersAlarms {
		return a.scanAlarms(l) || a.scanOwners(l)
	}
	return a.scanOwners(l) || a.scanAlarms(l)
}

func (a *activator) scanAlarms(l *leader) bool {
	s, scan := a.store, &l.alarmScan
	return s.loop.Now() >= scan.nextPassTime &&
		s.rooms.ScanAlarms(l.shard, s.loop.WallTime().UnixMilli(), scan.cursor, a.getScanLimit(), a.newScanCallback(l, scan))
}

// scanOwners yields to a backlog, because each activation adds an acquisition, commits and a release.
func (a *activator) scanOwners(l *leader) bool {
	if l.hasBacklog() {
		return false
	}
	s, scan := a.store, &l.ownerScan
	isUnlisted := func(owner protocol.Incarnation) bool {
		view := s.agent.View()
		if owner == protocol.RolloutOwner { // Its rooms are idle, so they need a host only once the rollout has ended.
			return !view.Rollout.TracksRooms() || view.Rollout.State == protocol.RolloutAborted
		}
		return view.FindByIncarnation(owner) == nil
	}
	if s.loop.Now() < scan.nextPassTime {
		return false
	}
	isStarted := s.rooms.ScanOwners(l.shard, isUnlisted, scan.cursor, a.getScanLimit(), a.newScanCallback(l, scan))
	if !isStarted { // No selected owner follows the cursor, so the pass has ended without a callback.
		scan.cursor = roomstate.IndexEntry{}
	}
	return isStarted
}

// hasBacklog reports whether any queue holds more than the next round takes.
func (l *leader) hasBacklog() bool {
	for class := range classCount {
		if l.queues[class].byteCount > roundShareBytes[class] {
			return true
		}
	}
	return false
}

func (a *activator) getIntervalBudget() float64 {
	return float64(a.store.config.ActivationRate) * activationInterval.Seconds()
}

// getScanLimit ignores the remaining budget, or the same shard could get the remainder of every interval.
func (a *activator) getScanLimit() int {
	return min(max(int(a.getIntervalBudget()), 1), maxScanEntries)
}

func (a *activator) newScanCallback(l *leader, scan *indexScan) func([]roomstate.IndexEntry, error) {
	return func(entries []roomstate.IndexEntry, err error) {
		if err != nil {
			a.store.config.Logger.Warn("cannot scan an index", "shard", l.shard, "error", err)
		}
		a.isScanning = false
		a.budget -= float64(len(entries))
		if a.store.leaders[l.shard] == l {
			a.activateEntries(l.shard, scan, entries)
		}
		a.scanNextShard()
	}
}

func (a *activator) activateEntries(shard protocol.ShardID, scan *indexScan, entries []roomstate.IndexEntry) {
	now := a.store.loop.Now()
	maps.DeleteFunc(scan.sendTimes, func(_ roomstate.IndexEntry, sendTime env.Instant) bool {
		return now.Sub(sendTime) >= activationRepeatDelay
	})
	if len(entries) == 0 {
		scan.cursor, scan.nextPassTime = roomstate.IndexEntry{}, now.Add(activationInterval/2)
	}
	for _, entry := range entries {
		scan.cursor = entry
		if _, isRecent := scan.sendTimes[entry]; !isRecent && a.activateRoom(shard, entry.Room) {
			scan.sendTimes[entry] = now
		}
	}
}

// activateRoom sends Activate if the current header of room calls for it, and reports whether it did.
func (a *activator) activateRoom(shard protocol.ShardID, room protocol.RoomID) bool {
	header, err := a.store.rooms.GetHeader(shard, room)
	if err != nil {
		return false
	}
	host := a.chooseHost(room, header)
	if host == nil {
		return false
	}
	l := a.hostLinks[host.Incarnation]
	if l == nil {
		l = a.store.endpoint.Dial(host.Address, host.Incarnation, protocol.ClassControl, a)
		a.hostLinks[host.Incarnation] = l
	}
	l.Send(&protocol.Activate{Room: room, Owner: header.Owner})
	a.store.metrics.activations.Inc()
	return true
}

// chooseHost returns nil if room needs no activation or no host can run it.
func (a *activator) chooseHost(room protocol.RoomID, header *protocol.RoomHeader) *protocol.Member {
	view, now := a.store.agent.View(), a.store.loop.WallTime()
	isDueAt := func(moment time.Time) bool {
		return header.Metadata.AlarmTime != 0 && header.Metadata.AlarmTime <= moment.UnixMilli()
	}
	switch {
	case header.Owner == 0 && isDueAt(now), header.Owner != 0 && view.IsRemoved(header.Owner, header.OwnerView):
		host := view.PlaceRoom(room, header.Metadata.Schema)
		if header.Owner != 0 { // The room's gateways choose the same host.
			host = view.PlaceRoomEvenly(room, header.Metadata.Schema, header.Owner)
		}
		if host == nil {
			a.store.agent.ReportUnrunnableRoom(room, header.Metadata.Schema)
		}
		return host
	case header.Owner != 0 && isDueAt(now.Add(-ownedAlarmDelay)):
		return view.FindByIncarnation(header.Owner)
	default:
		return nil
	}
}

func (*activator) OnMessage(*link.Link, protocol.Message) {}

func (a *activator) OnClose(closed *link.Link, _ error) {
	maps.DeleteFunc(a.hostLinks, func(_ protocol.Incarnation, l *link.Link) bool { return l == closed })
}
