package replication

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// testDisk is what survives a restart of a testStore.
type testDisk struct {
	log    *vfs.MemFS
	shards map[protocol.ShardID]storedShard
}

type storedShard struct {
	position Position
	values   []uint64
}

func newTestDisk() testDisk {
	return testDisk{log: vfs.NewCrashableMem(), shards: map[protocol.ShardID]storedShard{}}
}

// clone returns the synced contents of d.
func (d testDisk) clone() testDisk {
	return testDisk{log: d.log.CrashClone(vfs.CrashCloneCfg{}), shards: maps.Clone(d.shards)}
}

// testMachine is a state machine whose state is the list of applied values. It checks
// the contract of [StateMachine], and that all replicas apply the same values.
type testMachine struct {
	*testStore
	values    map[protocol.ShardID][]uint64
	isLeader  map[protocol.ShardID]bool
	hasWriter map[protocol.ShardID]bool
	// isChanging says that a change of durable state is in progress.
	isChanging  bool
	readerCount int
}

func (m *testMachine) check(condition bool, shard protocol.ShardID, violation string) {
	if !condition {
		m.cluster.t.Fatalf("%s, shard %d, at %v: %s", m.id, shard, m.cluster.world.Elapsed(), violation)
	}
}

// GetLeadership treats each value as a leadership of its own, because no two histories share a value.
func (m *testMachine) GetLeadership(shard protocol.ShardID) (leadership protocol.LeadershipPrefix) {
	if values := m.values[shard]; len(values) > 0 {
		leadership.ID, leadership.FirstIndex = uint32(values[len(values)-1]), uint64(len(values))
	}
	return leadership
}

func (m *testMachine) HasDiverged(shard protocol.ShardID, leadership protocol.LeadershipPrefix) bool {
	values := m.values[shard]
	return leadership.ID != 0 && (uint64(len(values)) < leadership.FirstIndex || uint32(values[leadership.FirstIndex-1]) != leadership.ID)
}

func (m *testMachine) SalvageEntry(shard protocol.ShardID, index uint64, data []byte) {
	m.Apply(shard, index, data, nil)
}

func (m *testMachine) Apply(shard protocol.ShardID, _ uint64, data []byte, proposal Proposal) {
	value, index, history := binary.LittleEndian.Uint64(data), len(m.values[shard]), m.cluster.history
	if index == len(history[shard]) {
		history[shard] = append(history[shard], value)
	}
	m.check(history[shard][index] == value, shard, "replicas applied different values at the same index")
	m.values[shard] = append(m.values[shard], value)
	if p, ok := proposal.(*testProposal); ok {
		m.check(p.value == value && !p.isApplied && p.err == nil, shard, "an entry came with the wrong proposal")
		p.isApplied = true
	}
}

func (m *testMachine) OnLeadershipChange(shard protocol.ShardID, isLeader bool) {
	m.check(m.isLeader[shard] != isLeader, shard, "a leadership change was reported twice")
	m.isLeader[shard] = isLeader
}

// changeDisk runs change as disk I/O, unless the disk is full.
func (m *testMachine) changeDisk(change func(), done func(error)) {
	m.check(!m.isChanging, 0, "two changes of durable state overlap")
	m.isChanging = true
	var err error
	m.process.Go(func() {
		if m.isDiskFull {
			err = syscall.ENOSPC
		} else {
			change()
		}
	}, func() {
		m.isChanging = false
		done(err)
	})
}

func (m *testMachine) Checkpoint(positions []Position, done func(error)) {
	changed := map[protocol.ShardID]storedShard{}
	for _, p := range positions {
		changed[p.Shard] = storedShard{p, slices.Clip(m.values[p.Shard])}
	}
	m.changeDisk(func() { maps.Copy(m.disk.shards, changed) }, func(err error) {
		if err != nil && !m.hasAmbiguousErrors {
			err = errors.Join(err, ErrStateUnchanged)
		}
		done(err)
	})
}

// testStagedRecovery copies the values, so that it notices nothing that happens after the staging.
type testStagedRecovery struct {
	machine *testMachine
	stored  storedShard
}

func (m *testMachine) StageRecovery(position Position, _ protocol.ShardFence, done func(StagedRecovery, error)) {
	staged := &testStagedRecovery{m, storedShard{position, slices.Clip(m.values[position.Shard])}}
	m.changeDisk(func() {}, func(err error) { done(staged, err) })
}

func (s *testStagedRecovery) Commit(done func(error)) {
	m, position := s.machine, s.stored.position
	m.check(slices.Equal(m.values[position.Shard], s.stored.values), position.Shard, "a staged shard has changed")
	m.Checkpoint([]Position{position}, done)
}

func (*testStagedRecovery) Abort() {}

func (m *testMachine) RevertShard(shard protocol.ShardID) {
	m.values[shard] = slices.Clip(m.disk.shards[shard].values)
}

func (m *testMachine) Drop(shard protocol.ShardID, done func(error)) {
	m.check(!m.hasWriter[shard], shard, "a shard was dropped during a restore")
	delete(m.values, shard)
	m.changeDisk(func() { delete(m.disk.shards, shard) }, done)
}

func (m *testMachine) OpenSnapshot(shard protocol.ShardID) SnapshotReader {
	m.check(!m.isChanging, shard, "a snapshot was opened during a change of durable state")
	m.readerCount++
	return &testSnapshot{m, shard, m.disk.shards[shard].values}
}

func (m *testMachine) BeginRestore(shard protocol.ShardID) SnapshotWriter {
	m.check(!m.hasWriter[shard], shard, "two restores overlap")
	m.hasWriter[shard] = true
	return &testSnapshot{machine: m, shard: shard}
}

// testSnapshot is a reader of the remaining values, or a writer of the received ones.
type testSnapshot struct {
	machine *testMachine
	shard   protocol.ShardID
	values  []uint64
}

func (s *testSnapshot) Read(done func([]byte, bool, error)) {
	const valuesPerChunk = 64
	var chunk []byte
	for ; len(s.values) > 0 && len(chunk) < 8*valuesPerChunk; s.values = s.values[1:] {
		chunk = binary.LittleEndian.AppendUint64(chunk, s.values[0])
	}
	s.machine.process.Go(func() {}, func() { done(chunk, len(s.values) == 0, nil) })
}

func (s *testSnapshot) Close() { s.machine.readerCount-- }

func (s *testSnapshot) Write(chunk []byte, done func(error)) {
	for encoded := range slices.Chunk(chunk, 8) {
		s.values = append(s.values, binary.LittleEndian.Uint64(encoded))
	}
	var err error
	if s.machine.checkChunk != nil {
		err = s.machine.checkChunk()
	}
	s.machine.process.Go(func() {}, func() { done(err) })
}

func (s *testSnapshot) Commit(position Position, done func(error)) {
	m := s.machine
	delete(m.hasWriter, s.shard)
	if err := m.installationError; err != nil {
		m.changeDisk(func() {}, func(error) { done(err) })
		return
	}
	m.changeDisk(func() {
		m.disk.shards[s.shard], m.values[s.shard] = storedShard{position, slices.Clip(s.values)}, s.values
		m.restoreCount++
	}, func(err error) {
		if err != nil && !m.hasAmbiguousErrors {
			err = errors.Join(err, ErrStateUnchanged)
		}
		done(err)
	})
}

func (s *testSnapshot) Abort() { delete(s.machine.hasWriter, s.shard) }

type testProposal struct {
	value     uint64
	isApplied bool
	err       error
}

func (p *testProposal) Fail(err error) { p.err = err }
