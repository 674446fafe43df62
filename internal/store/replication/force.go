package replication

import (
	"errors"
	"fmt"
	"slices"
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

// RequestForcedRecovery makes this node's replica the only voter of shard, with whatever data it has. It can lose acknowledged
// writes, so only an operator may ask for it. done runs once the new replica and its [protocol.ShardFence] are durable.
// exclusion.go says what becomes of the other replicas.
//
// Every witness must first record the new generation of shard from [Node.GetDiskHistory].
// One that had not could let an excluded replica restart and serve beside another.
// stoppedWitnesses are exempt on the operator's word, because a controller that restarts confirms no earlier evidence.
func (n *Node) RequestForcedRecovery(shard protocol.ShardID, stoppedWitnesses []string, done func(error)) {
	err := n.checkForcible(shard)
	if n.requestedGenerations[shard] != 0 {
		err = fmt.Errorf("replication: a forced recovery of shard %d is already in progress", shard)
	}
	if err != nil {
		n.deferCallback(func() { done(err) })
		return
	}
	generation := n.chooseNextGeneration(shard)
	n.requestedGenerations[shard] = generation
	listMissing := func() []string {
		return slices.DeleteFunc(n.continuity.ListWitnessesWithoutGeneration(shard, generation), func(address string) bool {
			return slices.Contains(stoppedWitnesses, address)
		})
	}
	n.waitUntil(handoverTimeout, func() bool { return n.isClosed || len(listMissing()) == 0 }, func() {
		switch missing := listMissing(); {
		case n.isClosed:
		case len(missing) > 0:
			delete(n.requestedGenerations, shard)
			done(fmt.Errorf("the controllers at %v have not recorded the recovery of shard %d, so they could let its other stores serve again; "+
				"start or reconnect them, or make sure that they are stopped and list them in --stopped-controllers", missing, shard))
		default:
			n.forceRecovery(shard, generation, done)
		}
	})
}

func (n *Node) forceRecovery(shard protocol.ShardID, generation uint64, done func(error)) {
	n.logger.Warn("forcing the recovery of a shard", "shard", shard)
	n.operations.enqueueOperation(func(finish func()) {
		delete(n.requestedGenerations, shard)
		previous, lastCreated := n.groups[shard], n.lastCreated[shard]
		if err := n.replaceBySoleVoter(shard, generation); err != nil {
			done(err)
			finish()
			return
		}
		forced := n.groups[shard]
		n.requestCheckpoint(func(err error) {
			switch {
			case err == nil || forced.phase != phaseCreating:
			case errors.Is(err, ErrStateUnchanged):
				n.lastCreated[shard] = lastCreated
				n.undoForcedRecovery(forced, previous)
				err = fmt.Errorf("the recovery of shard %d has been canceled: %w", shard, err)
			default:
				err = fmt.Errorf("%s: %w", forced.explainPendingRecovery(), err)
			}
			done(err)
		})
		finish()
	})
}

// undoForcedRecovery replaces forced, which is not durable, by previous, which may be nil. Otherwise a later checkpoint would
// complete a recovery that the operator has seen fail. previous continues from its checkpoint, because uncommitted entries were applied to it.
func (n *Node) undoForcedRecovery(forced, previous *group) {
	n.removeGroup(forced)
	if g := previous; g != nil {
		n.insertGroup(g)
		g.applied = g.durable.applied
		g.setConfiguration(g.durable.configuration)
		n.continuity.DiscardEvidence(g.shard)
		g.recovery.resetProgress()
		clear(g.recovery.reports)
		if g.damage != nil {
			g.stopRaft(phaseDamaged)
		} else {
			g.startRecovery()
		}
	}
	n.machine.RevertShard(forced.shard)
}

// explainPendingRecovery describes a forced recovery that the store has accepted, and has neither completed nor canceled.
func (g *group) explainPendingRecovery() string {
	return fmt.Sprintf("the forced recovery of shard %d is pending, and takes effect once store %q can write its state; keep that store stopped to prevent this", g.shard, g.env.id)
}

func (n *Node) checkForcible(shard protocol.ShardID) error {
	if int(shard) >= len(n.view.Shards) {
		return fmt.Errorf("replication: shard %d is not among the %d shards of this store's view", shard, len(n.view.Shards))
	}
	if n.continuity.HasUnlistedWitness() {
		return fmt.Errorf("replication: restart the store with all controllers in --controllers, because each must record the recovery of shard %d", shard)
	}
	if g := n.groups[shard]; g != nil && g.isAppliedStateLost {
		return fmt.Errorf("replication: restart the store first, so that it reloads shard %d: %w", shard, g.damage)
	}
	if g := n.groups[shard]; g != nil && g.isForcedRecoveryPending() {
		return errors.New(g.explainPendingRecovery())
	}
	return n.disk.checkWritable()
}

// isForcedRecoveryPending reports whether a forced recovery has created the replica, and its checkpoint is not yet known to be durable.
func (g *group) isForcedRecoveryPending() bool {
	return g.phase == phaseCreating && g.initialFence != nil
}

// chooseNextGeneration exceeds every generation of shard that the store knows of. If every process that knew of a later one
// has stopped, only the clock can exceed that. A wrong clock then stops the shard, but deletes nothing.
func (n *Node) chooseNextGeneration(shard protocol.ShardID) uint64 {
	clockGeneration := min(max(n.loop.WallTime().UnixMilli()/generationPeriod.Milliseconds(), 0), maxClockGeneration)
	generation := max(uint64(clockGeneration), n.continuity.GetAttestedGeneration(shard), n.knownRecoveries.GetLatest(shard).Generation)
	generation = max(generation, n.continuity.GetKnownCommit(shard).Generation)
	if g := n.groups[shard]; g != nil {
		generation = max(generation, g.getGeneration()+1) // which the controller attests before it sends the order
	}
	return generation + 1 + n.session>>1%generationJitter
}

// planHistory returns the history that a forced recovery of shard begins, and its fence.
func (n *Node) planHistory(shard protocol.ShardID, generation uint64) (protocol.ForcedRecoveries, protocol.ShardFence) {
	var previous protocol.ForcedRecoveries
	if g := n.groups[shard]; g != nil {
		previous = g.getHistory()
	}
	known, _ := previous.Merge(n.knownRecoveries.SelectShard(shard))
	recovery := protocol.ForcedRecovery{Shard: shard, Generation: generation, Number: 1}
	for _, earlier := range known {
		recovery.Number = max(recovery.Number, earlier.Number+1)
	}
	history, _ := known.Merge(protocol.ForcedRecoveries{recovery})
	return history, protocol.NewShardFence(recovery, previous.GetLatest(shard), n.view.Format)
}

func (n *Node) replaceBySoleVoter(shard protocol.ShardID, generation uint64) error {
	if err := n.checkForcible(shard); err != nil {
		return err
	}
	var last protocol.EntryID
	if g := n.groups[shard]; g != nil {
		if g.phase == phaseCreating {
			return fmt.Errorf("replication: the replica of shard %d is still being created", shard)
		}
		if g.phase == phaseDropping || max(g.getGeneration(), n.knownRecoveries.GetLatest(shard).Generation) >= generation {
			return fmt.Errorf("replication: the replica of shard %d has just been removed, or excluded by another forced recovery", shard)
		}
		g.stopRaft(phaseInstalling)
		g.processReady()
		for _, entry := range g.log.getSuffix(g.applied.Index) {
			switch {
			case isConfigurationEntry(entry) || len(entry.Data) == 0:
			case g.damage != nil: // An intact replica fails instead, so a read error that a restart ends loses nothing.
				n.machine.SalvageEntry(shard, entry.GetIndex(), entry.Data)
			default:
				n.machine.Apply(shard, entry.GetIndex(), entry.Data, nil)
			}
			if g.phase != phaseInstalling {
				return fmt.Errorf("replication: cannot force shard %d: %w; restart the store and repeat the command, which then loses the rooms that are still unreadable", shard, g.damage)
			}
			g.applied = getEntryID(entry)
		}
		last = protocol.EntryID{Term: g.term, Index: g.applied.Index}
	}
	id := generation << generationShift
	history, fence := n.planHistory(shard, generation)
	n.createGroup(shard, position{
		id:            id,
		applied:       protocol.EntryID{Term: last.Term + 1, Index: last.Index + 1},
		configuration: newConfiguration(id, []protocol.Replica{{ID: id, Node: n.id, IsVoter: true}}),
		history:       history,
	})
	n.groups[shard].initialFence = &fence
	return nil
}

// getGeneration returns the highest generation of the shard that the replica has heard of.
func (g *group) getGeneration() uint64 {
	return max(g.id, g.recovery.newest.Version) >> generationShift
}
