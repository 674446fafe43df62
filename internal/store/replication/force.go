package replication

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// generationShift is the position, in a configuration's version, of the number that
// a forced recovery raises. That takes it past every version and ID of the lost replicas.
const generationShift = 24

// RequestForcedRecovery makes this node's replica the only voter of shard, with whatever data it has. It can lose acknowledged
// writes, so only an operator may ask for it. The other replicas delete their data once they hear of the new configuration.
//
// Every witness must first record the new generation of shard from [Node.GetDiskHistory].
// One that had not could let an excluded replica restart and serve beside another.
// stoppedWitnesses are exempt on the operator's word, because a controller that restarts confirms no earlier evidence.
func (n *Node) RequestForcedRecovery(shard protocol.ShardID, stoppedWitnesses []string, done func(error)) {
	if err := n.checkForcible(shard); err != nil {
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
		delete(n.requestedGenerations, shard)
		switch missing := listMissing(); {
		case n.isClosed:
		case len(missing) > 0:
			done(fmt.Errorf("the controllers at %v have not recorded the recovery of shard %d, so they could let its other stores serve again; "+
				"start or reconnect them, or make sure that they are stopped and list them in --stopped-controllers", missing, shard))
		default:
			done(n.forceRecovery(shard, generation))
		}
	})
}

func (n *Node) forceRecovery(shard protocol.ShardID, generation uint64) error {
	if err := n.checkForcible(shard); err != nil {
		return err
	}
	n.logger.Warn("forcing the recovery of a shard", "shard", shard)
	n.operations.enqueueOperation(func(finish func()) {
		n.replaceBySoleVoter(shard, generation)
		finish()
	})
	return nil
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
	return n.disk.checkWritable()
}

func (n *Node) chooseNextGeneration(shard protocol.ShardID) uint64 {
	// The view's version stands in for a configuration that was lost with the disk. It can be the same
	// as in an earlier forced recovery that this store has missed, of which the controllers know.
	generation := max(uint64(n.view.Version), n.continuity.GetAttestedGeneration(shard))
	if g := n.groups[shard]; g != nil {
		generation = max(generation, g.getGeneration())
	}
	return generation + 1
}

func (n *Node) replaceBySoleVoter(shard protocol.ShardID, generation uint64) {
	var last protocol.EntryID
	if g := n.groups[shard]; g != nil {
		if g.phase == phaseDropping || g.isAppliedStateLost || g.getGeneration() >= generation {
			n.logger.Error("cannot force the recovery of a replica that was just removed, forced or found corrupt", "shard", shard)
			return
		}
		g.stopRaft(phaseInstalling)
		g.processReady()
		for _, entry := range g.log.getSuffix(g.applied.Index) {
			if !isConfigurationEntry(entry) && len(entry.Data) > 0 {
				n.machine.Apply(shard, entry.GetIndex(), entry.Data, nil)
			}
			if g.phase != phaseInstalling {
				return // the state is unreadable
			}
			g.applied = getEntryID(entry)
		}
		last = protocol.EntryID{Term: g.term, Index: g.applied.Index}
	}
	id := generation << generationShift
	n.createGroup(shard, position{
		id:            id,
		applied:       protocol.EntryID{Term: last.Term + 1, Index: last.Index + 1},
		configuration: newConfiguration(id, []protocol.Replica{{ID: id, Node: n.id, IsVoter: true}}),
	})
}

// getGeneration returns the highest generation of the shard that the replica has heard of.
func (g *group) getGeneration() uint64 {
	return max(g.id, g.recovery.newest.Version) >> generationShift
}
