package roomstate_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

const changeShard = 1

type roomValues map[string]string

func (v roomValues) applyWrites(writes []protocol.Write) {
	for _, write := range writes {
		switch write.Kind {
		case protocol.WritePut:
			v[string(write.Key)] = string(write.Value)
		case protocol.WriteDelete:
			delete(v, string(write.Key))
		case protocol.WriteDeleteRange:
			deleted := protocol.KeyRange{Start: write.Key, End: write.Value}
			maps.DeleteFunc(v, func(key, _ string) bool { return deleted.Contains([]byte(key)) })
		}
	}
}

// changeReplica is a machine that applies a prefix of the model's log.
type changeReplica struct {
	*fixture
	fileSystem      *vfs.MemFS
	durableIndex    uint64
	isCheckpointing bool
	// oldestCursor is the lowest log index that the replica must accept, apart from its retention.
	oldestCursor uint64
}

// changeReader keeps a copy of the shard from its exports.
type changeReader struct {
	content protocol.ExportContent
	cursor  *protocol.LogPosition
	rooms   map[protocol.RoomID]roomValues
	alarms  map[protocol.RoomID]int64
}

// changeModel has a shard's log, the state after it, and two replicas that follow it at their own pace.
type changeModel struct {
	*testing.T
	random   *rand.Rand
	log      []protocol.Command
	headers  map[protocol.RoomID]*protocol.RoomHeader
	rooms    map[protocol.RoomID]roomValues
	replicas [2]*changeReplica
	readers  []*changeReader
	// maxEpoch is that of the tombstone.
	maxEpoch               protocol.Epoch
	hasEarlierRelease      bool
	deltaCount, wholeCount int
}

// The search is for a reader whose copy differs from the shard, which is what a missed change causes.
func TestReadersOfChangesMatchModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &changeModel{
				T: t, random: rand.New(rand.NewPCG(seed, 2)), hasEarlierRelease: seed%2 == 0,
				headers: map[protocol.RoomID]*protocol.RoomHeader{}, rooms: map[protocol.RoomID]roomValues{},
			}
			for index := range m.replicas {
				fileSystem := vfs.NewCrashableMem()
				m.replicas[index] = &changeReplica{fixture: openFixture(t, fileSystem, seed), fileSystem: fileSystem}
			}
			for index := range 24 {
				id := protocol.RoomID(fmt.Sprint("t/", index))
				m.headers[id], m.rooms[id] = &protocol.RoomHeader{}, roomValues{}
			}
			for _, content := range []protocol.ExportContent{protocol.ExportChanges, protocol.ExportIncrement, protocol.ExportIncrement} {
				m.readers = append(m.readers, &changeReader{content: content})
			}
			for range 2000 {
				m.runStep()
			}
			require.Positive(t, m.deltaCount)
			require.Positive(t, m.wholeCount)
		})
	}
}

func (m *changeModel) runStep() {
	index := m.random.IntN(len(m.replicas))
	replica, other := m.replicas[index], m.replicas[1-index]
	switch permille := m.random.IntN(1000); {
	case permille < 6:
		m.crashReplica(replica)
	case permille < 12:
		m.copySnapshot(other, replica)
	case permille < 15 && m.hasEarlierRelease:
		m.runEarlierRelease(replica)
	case permille < 60:
		m.startCheckpoint(replica)
	case permille < 120:
		m.applyLog(replica, replica.appliedIndex+m.random.Uint64N(uint64(len(m.log))-replica.appliedIndex+1))
	case permille < 180:
		replica.world.RunFor(200 * time.Microsecond)
	case permille < 260:
		m.readChanges(m.readers[m.random.IntN(len(m.readers))], replica)
	default:
		m.appendCommand()
	}
}

// The key "a" is one that a visit leaves.
func (m *changeModel) drawKey() []byte { return []byte{"axyz"[m.random.IntN(4)]} }

func (m *changeModel) appendCommand() {
	id := protocol.RoomID(fmt.Sprint("t/", m.random.IntN(1+m.random.IntN(len(m.rooms)))))
	header := m.headers[id]
	if !header.Exists() {
		header.Epoch, header.Activation = m.maxEpoch, protocol.AbsentActivation
	}
	command := protocol.Command{Room: id, Epoch: header.Epoch, CommitSeq: header.CommitSeq, Owner: 1}
	switch percent := m.random.IntN(100); {
	case percent < 3:
		command.Operation, command.NextEpoch = protocol.OpRestore, header.Epoch+1
	case header.Owner == 0 && header.Exists() && percent < 60:
		command.Operation = protocol.OpPrune
		command.Batch.Writes = []protocol.Write{{Kind: protocol.WriteDeleteRange}}
		m.maxEpoch = max(m.maxEpoch, header.Epoch)
	case header.Owner == 0:
		command.Operation = protocol.OpAcquire
	case percent < 25:
		command.Operation = protocol.OpRelease
	case percent < 35:
		command.Operation = protocol.OpTransfer
	default:
		command.CommitSeq++
		if percent < 45 {
			command.Batch.Metadata = &protocol.RoomMetadata{AlarmTime: m.random.Int64N(3)}
		}
		for range m.random.IntN(4) {
			write := protocol.Write{Key: m.drawKey(), Value: fmt.Append(nil, m.random.Uint32())}
			if kind := protocol.WriteKind(m.random.IntN(5)); kind <= protocol.WriteDeleteRange {
				write.Kind, write.Value = kind, m.drawKey()
			}
			command.Batch.Writes = append(command.Batch.Writes, write)
		}
	}
	m.log = append(m.log, command)
	if _, hasEffect := header.CheckCommand(&command); hasEffect {
		header.ApplyCommand(&command)
		m.rooms[id].applyWrites(command.Batch.Writes)
	}
}

func (m *changeModel) applyLog(r *changeReplica, lastIndex uint64) {
	for r.appliedIndex < lastIndex {
		r.applyCommands(changeShard, m.log[r.appliedIndex])
	}
	require.Empty(m, r.damagedShards)
}

func (r *changeReplica) waitForCheckpoint() {
	require.True(r, r.world.RunUntil(time.Second, func() bool { return !r.isCheckpointing }))
}

func (m *changeModel) startCheckpoint(r *changeReplica) {
	r.waitForCheckpoint()
	index := r.appliedIndex
	r.isCheckpointing = true
	r.machine.Checkpoint([]replication.Position{encodePosition(changeShard, int(index))}, func(err error) {
		require.NoError(m, err)
		r.isCheckpointing, r.durableIndex = false, index
	})
}

func (m *changeModel) crashReplica(r *changeReplica) {
	r.fileSystem = r.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	r.machine.Close()
	r.fixture, r.isCheckpointing = openFixture(m.T, r.fileSystem, m.random.Uint64()), false
	for _, position := range r.positions {
		r.appliedIndex = decodeAppliedIndex(position)
	}
	r.durableIndex = r.appliedIndex
}

func (r *changeReplica) installSnapshot(index uint64, chunks [][]byte) {
	r.restoreSnapshot(encodePosition(changeShard, int(index)), chunks)
	r.appliedIndex, r.durableIndex = index, index
}

func (m *changeModel) copySnapshot(source, target *changeReplica) {
	source.waitForCheckpoint()
	target.waitForCheckpoint()
	target.installSnapshot(source.durableIndex, source.readSnapshot(changeShard))
	target.oldestCursor = source.oldestCursor
}

func (f *fixture) readEntries() (entries []protocol.Entry) {
	for _, chunk := range f.readSnapshot(changeShard) {
		var page protocol.Page
		require.NoError(f, wire.Decode(chunk[1:], &page))
		entries = append(entries, page.Entries...)
	}
	return entries
}

// readSnapshotAfterRetention lets the change index expire, which has the IDs of pruned rooms until then.
func (f *fixture) readSnapshotAfterRetention() [][]byte {
	f.world.RunFor(changeRetention/7 + time.Second)
	f.writeIndexedCheckpoint()
	f.world.RunFor(changeRetention + time.Second)
	f.writeIndexedCheckpoint()
	return f.readSnapshot(changeShard)
}

// earlierRecord is a room's record in the releases without a change index.
type earlierRecord struct {
	header protocol.RoomHeader
	outbox []protocol.OutboxSegment
}

func (r *earlierRecord) VisitFields(c *wire.Codec) {
	r.header.VisitFields(c)
	wire.List(c, &r.outbox)
}

// runEarlierRelease gives r the state of a release that applies the log, and leaves the change index as it was.
func (m *changeModel) runEarlierRelease(r *changeReplica) {
	isIndexEntry := func(entry protocol.Entry) bool { return entry.Key[4] == 'l' || entry.Key[4] == 'm' }
	r.waitForCheckpoint()
	before := r.readEntries()
	if r.durableIndex == uint64(len(m.log)) {
		return
	}
	m.applyLog(r, uint64(len(m.log)))
	m.startCheckpoint(r)
	r.waitForCheckpoint()
	entries := slices.DeleteFunc(r.readEntries(), isIndexEntry)
	for index, entry := range entries {
		if entry.Key[4] == 'r' {
			var record earlierRecord
			require.NoError(m, wire.Decode(entry.Value, &record))
			entries[index].Value = wire.Append(nil, &record)
		}
	}
	entries = append(entries, slices.DeleteFunc(before, func(entry protocol.Entry) bool { return !isIndexEntry(entry) })...)
	slices.SortFunc(entries, func(a, b protocol.Entry) int { return bytes.Compare(a.Key, b.Key) })
	r.installSnapshot(r.appliedIndex, [][]byte{wire.Append([]byte{1}, &protocol.Page{Entries: entries})})
	r.oldestCursor = r.appliedIndex
	if m.random.IntN(2) == 0 {
		m.crashReplica(r)
	}
}

// exportChanges joins the replies of an export. afterOpen runs before the first read.
func (f *fixture) exportChanges(content protocol.ExportContent, since *protocol.LogPosition, afterOpen func()) (all protocol.ChangeReply) {
	request := &protocol.ExportRequest{Shard: changeShard, Content: content, Since: since}
	export, err := f.machine.OpenChangeExport(request, protocol.LogPosition{Index: f.appliedIndex})
	require.NoError(f, err)
	defer export.Close()
	afterOpen()
	for isLast := false; !isLast; {
		require.NoError(f, f.runOperation(func(done func(error)) {
			export.Read(func(reply *protocol.ExportReply, err error) {
				all.Position, all.IsExpired, isLast = reply.Changes.Position, reply.Changes.IsExpired, reply.IsLast
				all.Rooms, all.Parts = append(all.Rooms, reply.Changes.Rooms...), append(all.Parts, reply.Changes.Parts...)
				done(err)
			})
		}))
	}
	return all
}

func (m *changeModel) readChanges(reader *changeReader, r *changeReplica) {
	m.applyLog(r, uint64(len(m.log)))
	if reader.cursor == nil {
		reader.rooms, reader.alarms = map[protocol.RoomID]roomValues{}, map[protocol.RoomID]int64{}
	}
	reply := r.exportChanges(reader.content, reader.cursor, func() {
		if m.random.IntN(8) == 0 {
			m.startCheckpoint(r)
		}
	})
	if reply.IsExpired {
		require.Less(m, reader.cursor.Index, r.oldestCursor, "the cursor expired without a cause")
		reader.cursor = nil
		return
	}
	reader.cursor = &reply.Position
	for _, change := range reply.Rooms { // a consumer of the feed reads each room that it is told of
		values := m.rooms[change.Room]
		_, hasVisitKey := values["a"]
		require.Equal(m, len(values) == 0 || len(values) == 1 && hasVisitKey, change.IsDeleted, "room %s", change.Room)
		reader.rooms[change.Room], reader.alarms[change.Room] = maps.Clone(values), m.headers[change.Room].Metadata.AlarmTime
	}
	for _, part := range reply.Parts {
		m.applyPart(reader, part)
	}
	for id, header := range m.headers {
		if !header.IsRestoring() {
			require.True(m, maps.Equal(m.rooms[id], reader.rooms[id]), "room %s has %v, and its copy %v", id, m.rooms[id], reader.rooms[id])
			require.Equal(m, header.Metadata.AlarmTime, reader.alarms[id], "room %s", id)
		}
	}
}

func (m *changeModel) applyPart(reader *changeReader, part protocol.IncrementPart) {
	if part.IsDelta {
		m.deltaCount++
	} else {
		m.wholeCount++
	}
	if reader.rooms[part.Room] == nil || !part.IsDelta {
		reader.rooms[part.Room] = roomValues{}
	}
	for _, entry := range part.Page.Entries {
		reader.rooms[part.Room][string(entry.Key)] = string(entry.Value)
	}
	reader.rooms[part.Room].applyWrites(part.Writes)
	reader.alarms[part.Room] = part.AlarmTime
	if part.Epoch == 0 {
		require.Empty(m, m.rooms[part.Room])
	} else {
		require.True(m, m.headers[part.Room].Exists())
	}
}

func (f *fixture) putValue(room protocol.RoomID, key string, value []byte) {
	header, err := f.machine.GetHeader(changeShard, room)
	require.NoError(f, err)
	batch := protocol.Batch{Writes: []protocol.Write{{Key: []byte(key), Value: value}}}
	f.applyCommands(changeShard, protocol.Command{Room: room, Epoch: header.Epoch, CommitSeq: header.CommitSeq + 1, Batch: batch})
}

func (f *fixture) writeIndexedCheckpoint() {
	require.NoError(f, f.runOperation(func(done func(error)) {
		f.machine.Checkpoint([]replication.Position{encodePosition(changeShard, int(f.appliedIndex))}, done)
	}))
}

func TestChangeIndexHasOneEntryPerRoomUntilItsRetentionEnds(t *testing.T) {
	r := &changeReplica{fixture: openFixture(t, vfs.NewMem(), 1)}
	countEntries := func() int {
		return len(slices.DeleteFunc(r.readEntries(), func(entry protocol.Entry) bool { return entry.Key[4] != 'l' }))
	}
	r.createRoom(changeShard, "t/idle", protocol.Write{Key: []byte("x")})
	r.createRoom(changeShard, "t/busy")
	var cursors []*protocol.LogPosition
	for second := range 12 {
		cursors = append(cursors, &protocol.LogPosition{Index: r.appliedIndex})
		r.putValue("t/busy", "x", nil)
		r.writeIndexedCheckpoint()
		if second < 7 {
			require.Equal(t, 2, countEntries())
		}
		require.False(t, r.exportChanges(protocol.ExportChanges, cursors[max(second-6, 0)], func() {}).IsExpired)
		r.world.RunFor(time.Second)
	}
	require.Equal(t, 1, countEntries())
	for _, cursor := range []*protocol.LogPosition{cursors[0], {Generation: 1, Index: r.appliedIndex}, {Index: r.appliedIndex + 1}} {
		require.True(t, r.exportChanges(protocol.ExportChanges, cursor, func() {}).IsExpired, "cursor %+v", cursor)
	}
}

func TestIncrementOfALargeRoomHasOnlyItsWrites(t *testing.T) {
	f := openFixture(t, vfs.NewMem(), 1)
	f.createRoom(changeShard, "t/large")
	for index := range 16 {
		f.putValue("t/large", fmt.Sprint("key", index), make([]byte, 100<<10))
	}
	base := f.exportChanges(protocol.ExportIncrement, nil, func() {})
	require.Greater(t, len(base.Parts), 1)

	f.putValue("t/large", "key3", []byte("edit"))
	f.writeIndexedCheckpoint()
	increment := f.exportChanges(protocol.ExportIncrement, &base.Position, func() {})
	require.Len(t, increment.Parts, 1)
	require.Equal(t, []protocol.Write{{Key: []byte("key3"), Value: []byte("edit")}}, increment.Parts[0].Writes)

	for range 65 { // the history exceeds its limit
		f.putValue("t/large", "key3", make([]byte, 1<<20))
	}
	require.False(t, f.exportChanges(protocol.ExportIncrement, &increment.Position, func() {}).Parts[0].IsDelta)
}
