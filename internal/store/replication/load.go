package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
	"github.com/mabrook-studio/roomd/internal/store/wal"
)

// The damage that loading can find.
var (
	errStateLost      = errors.New("its state is missing")
	errLogLost        = errors.New("part of its log is missing or corrupt")
	errDamagedEarlier = errors.New("it was found damaged before the last restart")
)

// loadGroups rebuilds the groups from the state machine's positions and the log.
func (n *Node) loadGroups() (err error) {
	n.listGroups = func() []*group { return n.sortedGroups }
	l := &loader{node: n, replays: map[protocol.ShardID]*replay{}}
	for _, stored := range n.config.Positions {
		var p position
		if err := decodeVersioned(stored.Encoded, &p); err != nil {
			return fmt.Errorf("replication: position of shard %d: %w", stored.Shard, err)
		}
		l.replays[stored.Shard] = &replay{group: n.addGroup(stored.Shard, p)}
	}
	n.disk.wal, err = wal.Open(n.loop, wal.Options{
		FS:          n.config.FS,
		Directory:   n.config.Directory,
		SegmentSize: n.config.SegmentSize,
		SpareCount:  2 + n.config.CheckpointBytes/n.config.SegmentSize,
		OnWrite:     n.onLogWrite,
	}, l)
	if err != nil {
		return err
	}
	diskMark := protocol.LogMark{Lineage: l.lineage, Sequence: n.disk.wal.GetNextSequence() - 1}
	// A new lineage keeps the evidence void after a checkpoint has written records that hide the loss.
	if slices.ContainsFunc(n.sortedGroups, func(g *group) bool { return l.mayLackRecords(l.replays[g.shard]) }) {
		diskMark = protocol.LogMark{}
	}
	if l.gapCount > 0 {
		n.logger.Error("the log has corrupt records", "directory", n.config.Directory, "gap_count", l.gapCount)
	}
	n.continuity = continuity.Open(n.config.Memory, diskMark, n.session, n.config.Witnesses, n.loop.Rand(), n.logger)
	n.continuity.AddKnownCommits(n.config.KnownCommits)
	n.growthCommits = slices.Clone(n.config.KnownCommits)
	n.appendStartupRecord()
	n.disk.wal.AfterSync(func() { n.isLineageDurable = true })
	for _, g := range n.sortedGroups {
		l.finishReplay(l.replays[g.shard])
	}
	return nil
}

// loader is the node's [wal.Replayer].
type loader struct {
	node       *Node
	replays    map[protocol.ShardID]*replay
	gapCount   int
	hasRecords bool
	// lineage is that of the last startup record.
	lineage uint64
}

// replay is the progress of loading one group.
type replay struct {
	*group
	hasRecords bool
	// lastKind, findings and gapCount are as of the replica's last record.
	lastKind recordKind
	findings recordFindings
	gapCount int
	// isDisconnected says that the last record does not continue the loaded entries.
	isDisconnected bool
	// isSuperseded says that the recorded log conflicts with the applied position. The
	// position is committed, so the entries that follow the conflict do not matter.
	isSuperseded bool
}

func (l *loader) OnGap() { l.gapCount++ }

func (l *loader) OnRecord(data []byte) error {
	var decoded record
	if err := decodeVersioned(data, &decoded); err != nil {
		return err
	}
	l.hasRecords = true
	if decoded.kind == recordStartup {
		l.lineage = decoded.lineage
		for _, known := range decoded.ranks {
			l.node.peers.findOrAdd(known.Store).highestRank = known.Rank
		}
		return nil
	}
	r := l.replays[decoded.shard]
	if r == nil {
		r = &replay{group: l.node.addGroup(decoded.shard, position{})}
		l.replays[decoded.shard] = r
	}
	if decoded.replica >= r.id {
		r.id, r.hardState, r.lastKind, r.gapCount = decoded.replica, decoded.hardState, decoded.kind, l.gapCount
		r.hasRecords = true
		r.findings = decoded.recordFindings
		r.recovery.lostLog, r.ruledOutGeneration = decoded.lostLog, decoded.ruledOutGeneration
		if r.id == r.durable.id {
			r.loadEntries(decoded.previous, decoded.entries)
		}
	}
	return nil
}

// loadEntries loads the part of a record that follows the applied position.
func (r *replay) loadEntries(previous protocol.EntryID, entries []protocol.LogEntry) {
	for previous.Index < r.applied.Index && len(entries) > 0 {
		previous, entries = protocol.EntryID{Term: entries[0].Term, Index: previous.Index + 1}, entries[1:]
	}
	switch {
	case r.log.hasEntry(previous):
		r.log.replaceSuffix(previous.Index, decodeEntries(previous.Index, entries))
		r.isDisconnected, r.isSuperseded = false, false
	case previous.Index <= r.applied.Index:
		r.log.replaceSuffix(r.applied.Index, nil)
		r.isDisconnected, r.isSuperseded = false, previous.Index == r.applied.Index
	default:
		r.isDisconnected = !r.isSuperseded
	}
}

// mayLackRecords reports whether r may have lost records without a later one that shows it.
// The loss of the first segments leaves no gap.
func (l *loader) mayLackRecords(r *replay) bool {
	return r.lastKind != recordDropped && (!r.hasRecords || r.gapCount < l.gapCount || r.isSuperseded && l.gapCount > 0)
}

func (l *loader) finishReplay(r *replay) {
	// A checkpoint or a snapshot can become durable before the log does.
	r.raiseTerm(r.applied.Term)
	r.commit = max(r.commit, r.applied.Index)
	l.node.disk.countLogBytes(r.log.size)

	// A gap after the last record may hide later ones. That is a rollback, which
	// the other voters' answers make safe, unless there is no other voter to ask.
	isUnverifiable := r.gapCount < l.gapCount && r.configuration.isSoleVoter(r.id)
	isNewLoss := r.lastKind != recordDropped && r.detectLostEntries()
	switch {
	case r.lastKind == recordDropped && r.durable.id == 0:
		l.node.removeGroup(r.group)
	case r.lastKind == recordDropped:
		l.node.dropGroup(r.group)
	case r.id != r.durable.id || r.id == 0:
		r.markDamaged(errStateLost)
	case r.findings.isDiverged && isVerdictProven(r.findings.isDivergenceProven, r.id, r.getConfigurationAt(r.log.getLastIndex())):
		r.markDamaged(errDiverged)
	case r.lastKind == recordDamaged && !r.findings.isDiverged:
		r.markDamaged(errDamagedEarlier)
	case r.isDisconnected || r.commit > r.log.getLastIndex() || isUnverifiable || !l.hasRecords:
		r.markDamaged(errLogLost)
	default:
		r.recovery.isFromDisk = true
		r.recovery.hasUnprovenDivergence = r.findings.isDiverged
		r.recovery.mayLackRecords = r.findings.mayLackRecords || l.mayLackRecords(r)
		r.startRecovery()
		if isNewLoss || l.mayLackRecords(r) { // A reboot must not hide it.
			r.persistState(func() {})
		}
	}
}
