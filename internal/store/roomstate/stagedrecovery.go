package roomstate

import (
	"errors"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// stagedRecovery is a checkpoint of one fenced shard, whose tables are written and not yet ingested.
// Other checkpoints can run meanwhile, because they write no key of that shard.
type stagedRecovery struct {
	machine *Machine
	table   *tableWriter
	changes []*shardChanges
}

// StageRecovery implements [replication.StateMachine].
func (m *Machine) StageRecovery(position replication.Position, fence protocol.ShardFence, done func(replication.StagedRecovery, error)) {
	if err := m.retryPostponedRooms(m.getShard(position.Shard)); err != nil {
		m.config.Loop.Post(func() { done(nil, err) })
		return
	}
	changes := m.captureChanges(position)
	for _, r := range changes.coverage.postponed.rooms {
		m.config.Logger.Error("the forced recovery loses the recent writes of a room whose header is corrupt", "shard", position.Shard, "room", r.id)
	}
	changes.coverage.postponed.rooms = nil // They would follow the fence.
	changes.fence = &fence
	changes.tombstone = fence.FenceTombstone(changes.tombstone)
	changes.coverage.timeline.addForcedRecovery(m.config.Loop.WallTime(), fence)

	staged := &stagedRecovery{machine: m, table: m.openCheckpointTable(), changes: []*shardChanges{changes}}
	m.writeChanges(staged.table, staged.changes, 0, func() {
		m.runJob(staged.table.db, func() error {
			staged.table.closeTable()
			return staged.table.err
		}, func(err error) {
			if err != nil {
				staged.Abort()
				done(nil, err)
			} else {
				done(staged, nil)
			}
		})
	})
}

func (s *stagedRecovery) Commit(done func(error)) {
	s.machine.commitChanges(s.table, s.changes, func(err error) {
		if errors.Is(err, errClosed) { // The database has been replaced, and the staged tables with it.
			err = fmt.Errorf("%w; %w", err, replication.ErrStateUnchanged)
		}
		done(err)
	})
}

func (s *stagedRecovery) Abort() {
	s.machine.runJob(s.table.db, func() error {
		s.table.discardTables()
		return nil
	}, func(error) { delete(s.table.db.openTables, s.table) })
}
