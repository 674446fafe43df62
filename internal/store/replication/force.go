package replication

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// generationShift is the position, in a configuration's version, of the number that
// a forced recovery raises. That takes it past every version and ID of the lost replicas.
const generationShift = 24

const (
	// generationPeriod is the time in which the wall clock raises the next generation by one.
	generationPeriod = 10 * time.Millisecond
	// maxClockGeneration, which is in the year 2144, keeps a wrong clock from exhausting the generations.
	maxClockGeneration = 1 << (63 - generationShift)
	// generationJitter separates two recoveries that did not know of each other. It is less time than one command takes.
	generationJitter = 256
)

func (e *environment) getClockGeneration() uint64 {
	return uint64(min(max(e.loop.WallTime().UnixMilli()/generationPeriod.Milliseconds(), 0), maxClockGeneration))
}

// chooseNextGeneration exceeds every generation of shard that the store knows of. If every process that knew of a later one
// has stopped, only the clock can exceed that. A wrong clock then stops the shard, but deletes nothing.
func (n *Node) chooseNextGeneration(shard protocol.ShardID) uint64 {
	generation := max(n.getClockGeneration(), n.continuity.GetAttestedGeneration(shard), n.knownRecoveries.GetLatest(shard).Generation)
	generation = max(generation, n.continuity.GetKnownCommit(shard).Generation)
	if g := n.groups[shard]; g != nil {
		generation = max(generation, g.getGeneration())
	}
	return generation + 1 + n.session>>1%generationJitter
}

// planHistory returns the history that a forced recovery of shard begins, and its fence.
func (n *Node) planHistory(shard protocol.ShardID, generation uint64) (protocol.ForcedRecoveries, protocol.ShardFence) {
	// A replica that has lost its state still knows its own recovery by its ID, but no longer has the epochs of that fence.
	var previous, applied protocol.ForcedRecoveries
	if g := n.groups[shard]; g != nil {
		previous, applied = g.getHistory(), g.history
	}
	known, _ := previous.Merge(n.knownRecoveries.SelectShard(shard))
	recovery := protocol.ForcedRecovery{Shard: shard, Generation: generation, Number: 1}
	for _, earlier := range known {
		recovery.Number = max(recovery.Number, earlier.Number+1)
	}
	history, _ := known.Merge(protocol.ForcedRecoveries{recovery})
	var missedTime time.Time
	if latest := known.GetLatest(shard); latest.Generation > applied.GetLatest(shard).Generation {
		missedTime = time.UnixMilli(int64(latest.Generation) * generationPeriod.Milliseconds())
	}
	return history, protocol.NewShardFence(recovery, n.view.Format, n.loop.WallTime(), missedTime)
}

// applyWholeLog applies the entries after the applied one to the state machine, whether or not they are committed.
func (g *group) applyWholeLog() error {
	for _, entry := range g.log.getSuffix(g.applied.Index) {
		switch {
		case isConfigurationEntry(entry) || len(entry.Data) == 0:
		case g.damage != nil: // An intact replica fails instead, so a read error that a restart ends loses nothing.
			g.env.machine.SalvageEntry(g.shard, entry.GetIndex(), entry.Data)
		default:
			g.env.machine.Apply(g.shard, entry.GetIndex(), entry.Data, nil)
		}
		if g.isAppliedStateLost {
			return fmt.Errorf("replication: cannot force shard %d: %w; restart the store and repeat the command, "+
				"which then loses the rooms that are still unreadable", g.shard, g.damage)
		}
	}
	return nil
}

// planSoleVoter returns the first position of the replica with which generation replaces g, and its fence.
func (n *Node) planSoleVoter(g *group, generation uint64) (position, protocol.ShardFence) {
	id := generation << generationShift
	history, fence := n.planHistory(g.shard, generation)
	return position{
		id:            id,
		applied:       protocol.EntryID{Term: g.term + 1, Index: max(g.applied.Index, g.log.getLastIndex()) + 1},
		configuration: newConfiguration(id, []protocol.Replica{{ID: id, Node: n.id, IsVoter: true}}),
		history:       history,
	}, fence
}

// getGeneration returns the highest generation of the shard that the replica has heard of.
func (g *group) getGeneration() uint64 {
	return max(g.id, g.recovery.newest.Version) >> generationShift
}
