package replication

import (
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// formatVersion is the first byte of every position and log record.
const formatVersion uint8 = 1

// Position says which prefix of a shard's log a state reflects. The state machine
// stores it and hands it back in [Config.Positions].
type Position struct {
	Shard protocol.ShardID
	// Encoded is opaque. It holds the applied index and term and the Raft configuration.
	Encoded []byte
}

// GetAppliedIndex returns the index of the last entry that p covers. It is zero if p is malformed, which [Open] reports.
func (p Position) GetAppliedIndex() uint64 {
	var decoded position
	if wire.Decode(p.Encoded, &decoded) != nil {
		return 0
	}
	return decoded.applied.Index
}

// position is the content of a [Position]. A replica exists from the moment that its
// first position is durable, and writes log records only after that.
type position struct {
	id            protocol.ReplicaID
	applied       protocol.EntryID
	configuration configuration
	// history is [protocol.ReplicaReport.History], unless an earlier release wrote the position.
	history protocol.ForcedRecoveries
}

func (p *position) VisitFields(c *wire.Codec) {
	wire.Uint(c, new(formatVersion))
	wire.Uint(c, &p.id)
	p.applied.VisitFields(c)
	p.configuration.VisitFields(c)
	protocol.VisitRecoveries(c, &p.history)
}

func (p *position) encode(shard protocol.ShardID) Position {
	return Position{Shard: shard, Encoded: wire.Append(nil, p)}
}

// hardState is Raft's persistent state. A change of commit alone is not written.
type hardState struct {
	term, vote, commit uint64
}

type recordKind uint8

const (
	recordIntact  recordKind = iota
	recordDamaged            // the replica must never take part again
	recordDropped            // the replica's state is being deleted
	recordStartup            // concerns no replica; tells a log without replicas from a deleted one, and is repeated at each checkpoint
)

// record is an element of the write-ahead log. It states a replica's whole hard state,
// and that its log is the one which ends at previous, followed by entries. Each record
// thus shows by itself whether earlier ones that matter are missing.
type record struct {
	kind    recordKind
	shard   protocol.ShardID
	replica protocol.ReplicaID
	hardState
	previous protocol.EntryID
	entries  []protocol.LogEntry
	// lineage is set in a startup record, unless release 0.2.0 or an earlier one wrote it.
	lineage uint64
	// ranks are the highest of the other stores, in a startup record. Release 0.6.0 ignores them.
	ranks []protocol.StoreRank
	// recordFindings is omitted if it is zero.
	recordFindings
}

// recordFindings is what a replica has found out about its disk, and must not forget in a restart.
// Release 0.6.0 ignores the fields after isDiverged, and drops them from the records that it writes.
type recordFindings struct {
	// These are as in [protocol.ReplicaReport].
	lostLog                        protocol.LogExtent
	isDiverged, isDivergenceProven bool
	// mayLackRecords is as in [recoveryState].
	mayLackRecords bool
	// ruledOutGeneration is as in [group].
	ruledOutGeneration uint64
}

func (f *recordFindings) VisitFields(c *wire.Codec) {
	f.lostLog.VisitFields(c)
	wire.Bool(c, &f.isDiverged)
	if c.HasMoreIf(f.isDivergenceProven || f.mayLackRecords || f.ruledOutGeneration != 0) {
		wire.Bool(c, &f.isDivergenceProven)
		wire.Bool(c, &f.mayLackRecords)
		wire.Uint(c, &f.ruledOutGeneration)
	}
}

func (g *group) getFindings() recordFindings {
	r := &g.recovery
	return recordFindings{
		lostLog:            g.getLostLog(),
		isDiverged:         g.isDiverged() || r.hasUnprovenDivergence && !r.isComplete && g.damage == nil,
		isDivergenceProven: g.isDiverged(),
		mayLackRecords:     r.mayLackRecords && (!r.isComplete || !g.isLogVerified()),
		ruledOutGeneration: g.ruledOutGeneration,
	}
}

func (r *record) VisitFields(c *wire.Codec) {
	wire.Uint(c, new(formatVersion))
	wire.Uint(c, &r.kind)
	wire.Uint(c, &r.shard)
	wire.Uint(c, &r.replica)
	wire.Uint(c, &r.term)
	wire.Uint(c, &r.vote)
	wire.Uint(c, &r.commit)
	r.previous.VisitFields(c)
	wire.List(c, &r.entries)
	if r.kind == recordStartup && c.HasMore() {
		wire.Fixed64(c, &r.lineage)
	}
	if r.kind == recordStartup && c.HasMore() {
		wire.List(c, &r.ranks)
	}
	if r.kind != recordStartup && c.HasMoreIf(r.recordFindings != recordFindings{}) {
		r.recordFindings.VisitFields(c)
	}
}

// decodeVersioned decodes a position or a record.
func decodeVersioned(data []byte, value wire.Value) error {
	if len(data) > 0 && data[0] != formatVersion {
		return fmt.Errorf("the format version is %d, and this build reads version %d", data[0], formatVersion)
	}
	return wire.Decode(data, value)
}

func (n *Node) appendStartupRecord() (size int) {
	return n.disk.wal.Append(&record{kind: recordStartup, lineage: n.continuity.GetLineage(), ranks: n.listPeerRanks()})
}

// appendRecord logs the hard state and the entries whose index is above after. It returns the record's size.
func (g *group) appendRecord(after uint64) int {
	r := &g.env.encoder.record
	*r = record{
		shard: g.shard, replica: g.id, hardState: g.hardState,
		previous: g.log.getID(after), entries: g.env.encoder.encodeEntries(g.log.getSuffix(after)),
		recordFindings: g.getFindings(),
	}
	switch {
	case g.phase == phaseDamaged, g.phase == phaseStaged && g.damage != nil:
		r.kind = recordDamaged
	case g.phase == phaseDropping:
		r.kind = recordDropped
	}
	end := continuity.LogEnd{Shard: g.shard, Replica: g.id, Extent: g.log.getExtent()}
	if end.Extent.End.IsBehind(r.lostLog.End) { // The next process may start from another old copy.
		end.Extent = r.lostLog
	}
	g.env.continuity.RecordAppend(g.env.disk.wal.GetNextSequence(), end)
	return g.env.disk.wal.Append(r)
}

// persistState logs the hard state, and calls done once it is durable.
func (g *group) persistState(done func()) {
	g.env.disk.countLogBytes(g.appendRecord(g.log.getLastIndex()))
	g.env.disk.wal.AfterSync(done)
}
