package store

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// prunedRoomsPerStep bounds the rooms that are examined per activationInterval. It is a quarter of a shard's background queue.
const prunedRoomsPerStep = 512

// pruner removes the rooms that store nothing, one led shard at a time. A pass starts
// Config.PruneInterval after the shard's last sweep, and examines the rooms that were released before that sweep.
type pruner struct {
	store *Store
	// leader is nil between steps.
	leader          *leader
	unansweredCount int
	// retryCursor repeats the current step.
	retryCursor roomstate.PruneCursor
}

func (p *pruner) startStep() {
	s := p.store
	if p.leader != nil || s.cluster.view == nil || s.cluster.view.Format < protocol.FormatTombstones {
		return
	}
	for _, shard := range slices.Sorted(maps.Keys(s.leaders)) {
		l := s.leaders[shard]
		isDue := shard != protocol.SystemShard && s.loop.Now().Sub(l.lastSweepTime) >= s.config.PruneInterval
		if isDue && (p.leader == nil || l.lastPruneStepTime < p.leader.lastPruneStepTime) {
			p.leader = l
		}
	}
	if l := p.leader; l != nil {
		l.lastPruneStepTime = s.loop.Now()
		s.rooms.PlanPruning(l.shard, l.pruneCursor, prunedRoomsPerStep, p.submitCommands)
	}
}

func (p *pruner) submitCommands(commands []protocol.Command, nextCursor roomstate.PruneCursor, err error) {
	s, l := p.store, p.leader
	if err != nil {
		s.config.Logger.Warn("cannot search for empty rooms", "shard", l.shard, "error", err)
		l.lastSweepTime = s.loop.Now()
	}
	p.retryCursor, l.pruneCursor = l.pruneCursor, nextCursor
	if len(commands) == 0 || s.leaders[l.shard] != l {
		p.leader = nil
		return
	}
	p.unansweredCount = len(commands)
	for _, command := range commands {
		if command.Operation == protocol.OpSweep {
			command.View = s.agent.View().Version
			if format := s.cluster.view.Format; format >= protocol.Format6 {
				command.Format = format
			}
			for _, gateway := range s.agent.View().ListMembers(protocol.RoleGateway) {
				command.Gateways = append(command.Gateways, gateway.Incarnation)
			}
		}
		l.enqueueRequest(request{room: command.Room, shard: l.shard, operation: command.Operation, isBackground: true}, &command)
	}
}

// handleResult receives the status of a request without a link.
func (p *pruner) handleResult(operation protocol.Operation, status protocol.Status) {
	if operation == protocol.OpSweep { // it may apply even after a failure
		p.leader.lastSweepTime = p.store.loop.Now()
	}
	if status != protocol.StatusOK && status != protocol.StatusFenced {
		p.leader.pruneCursor = p.retryCursor
	}
	p.unansweredCount--
	if p.unansweredCount == 0 {
		p.leader = nil
	}
}
