package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

type clusterState map[protocol.RoomID]map[string]string

// The IDs are prefixes of each other, and contain the bytes with which a key ends an ID.
var archiveRooms = []protocol.RoomID{"t/a", "t/a\x00", "t/a\x00\x00", "t/a\x01", "t/aa", "t/b"}

// archiveModel writes the snapshots of one shard, one per second, and remembers the state at each.
type archiveModel struct {
	*testing.T
	random    *rand.Rand
	directory *backupDirectory
	now       time.Time
	states    map[time.Time]clusterState
}

func newArchiveModel(t *testing.T, seed uint64) *archiveModel {
	directory, err := openBackupDirectory(location.LocalDirectory(t.TempDir()), "cluster", 1, readLocalClocks)
	require.NoError(t, err)
	m := &archiveModel{T: t, random: rand.New(rand.NewPCG(seed, 1)), directory: directory, now: directory.manifest.StartTime, states: map[time.Time]clusterState{}}
	t.Cleanup(func() { m.directory.lock.Close() })
	return m
}

func (m *archiveModel) getPath(name string) string {
	return filepath.Join(fmt.Sprint(m.directory.files), name)
}

func (m *archiveModel) drawDelta(values map[string]string) (writes []protocol.Write) {
	drawKey := func() string { return fmt.Sprint("k", m.random.IntN(5)) }
	for range m.random.IntN(4) {
		key, other := drawKey(), drawKey()
		switch m.random.IntN(5) {
		case 0:
			writes = append(writes, protocol.Write{Kind: protocol.WriteDelete, Key: []byte(key)})
			delete(values, key)
		case 1:
			writes = append(writes, protocol.Write{Kind: protocol.WriteDeleteRange, Key: []byte(key), Value: []byte(other)})
			maps.DeleteFunc(values, func(stored, _ string) bool { return stored >= key && stored < other })
		default:
			values[key] = fmt.Sprint(m.random.Uint32())
			if m.random.IntN(30) == 0 {
				values[key] += strings.Repeat("x", partBytes)
			}
			writes = append(writes, protocol.Write{Key: []byte(key), Value: []byte(values[key])})
		}
	}
	return writes
}

func (m *archiveModel) addSnapshot(isBase bool) {
	state, reply := clusterState{}, &protocol.ExportReply{Changes: new(protocol.ChangeReply)}
	maps.Copy(state, m.states[m.now])
	for _, room := range archiveRooms {
		part := protocol.IncrementPart{RoomPart: protocol.RoomPart{Room: room}}
		switch percent := m.random.IntN(100); {
		case percent < 30:
			reply.RestoringRooms = append(reply.RestoringRooms, room)
			continue
		case percent < 40:
			if delete(state, room); isBase {
				continue
			}
		default:
			values := map[string]string{}
			maps.Copy(values, state[room])
			state[room], part.Epoch, part.IsDelta = values, 1, !isBase && percent > 50
			if writes := m.drawDelta(values); part.IsDelta {
				part.Writes = writes
				break
			}
			for _, key := range slices.Sorted(maps.Keys(values)) {
				part.Page = protocol.Page{Entries: []protocol.Entry{{Key: []byte(key), Value: []byte(values[key])}}, More: true}
				reply.Changes.Parts = append(reply.Changes.Parts, part)
				part.Index++
			}
			part.Page = protocol.Page{}
		}
		reply.Changes.Parts = append(reply.Changes.Parts, part)
	}
	m.now = m.now.Add(time.Second)
	m.states[m.now] = state
	segment := m.directory.newSegmentWriter()
	segment.output.maxBufferSize = m.directory.policy.maxBufferSize
	for _, part := range listVersionParts(reply, isBase) {
		require.NoError(m, segment.writePart(m.now, &part))
	}
	require.NoError(m, segment.finishFile(nil))
	m.directory.addSegment(segment, func(stored *manifest) {
		stored.Shards[0].addSnapshot(protocol.LogPosition{}, m.now, m.now, isBase, true)
	})
}

func (m *archiveModel) openArchive() *Archive {
	_, err := m.directory.saveManifest()
	require.NoError(m, err)
	archive, err := OpenArchive(m.directory.files)
	require.NoError(m, err)
	m.Cleanup(archive.Close)
	return archive
}

func (m *archiveModel) readState(archive *Archive, room protocol.RoomID, at time.Time) (clusterState, error) {
	state, input := clusterState{}, archive.ReadRooms(m.Context(), room, at)
	defer input.Close()
	return state, readParts(input, func(part *protocol.RoomPart) error {
		if part.Index == 0 {
			state[part.Room] = map[string]string{}
		}
		for _, entry := range part.Page.Entries {
			state[part.Room][string(entry.Key)] = string(entry.Value)
		}
		return nil
	})
}

func (m *archiveModel) requireStates(archive *Archive) {
	coverage, err := archive.GetCoverage("")
	require.NoError(m, err)
	for at := coverage.StartTime; !at.After(coverage.EndTime); at = at.Add(time.Second) {
		state, err := m.readState(archive, "", at)
		require.NoError(m, err)
		require.Equal(m, m.states[at], state)

		room := archiveRooms[m.random.IntN(len(archiveRooms))]
		state, err = m.readState(archive, room, at.Add(time.Second-1))
		require.NoError(m, err)
		require.Equal(m, m.states[at][room], state[room])
		require.LessOrEqual(m, len(state), 1)
	}
}

func TestArchiveHasEveryRetainedStateAcrossMergesAndBases(t *testing.T) {
	const retention = 24 * time.Second
	for seed := range uint64(4) {
		m := newArchiveModel(t, seed)
		var archives []*Archive // later merges delete their files
		for step := range 90 {
			m.addSnapshot(step == 0 || m.random.IntN(15) == 0)
			for _, plan := range []*mergePlan{m.directory.planMerge(0), m.directory.planExpiry(m.now, retention)} {
				if plan != nil {
					require.NoError(t, m.directory.mergeSegments(t.Context(), plan))
				}
			}
			if step%30 == 29 {
				archives = append(archives, m.openArchive())
			}
		}
		for _, archive := range archives {
			m.requireStates(archive)
		}
		require.WithinRange(t, m.directory.manifest.StartTime, m.now.Add(-retention*3/2), m.now.Add(-retention))
		files, _ := filepath.Glob(m.getPath("*" + segmentSuffix))
		require.Len(t, files, len(m.directory.manifest.Segments))
	}
}

func TestCoverageRefusesTimesWithoutARecentState(t *testing.T) {
	m := newArchiveModel(t, 1)
	_, err := m.openArchive().GetCoverage("")
	require.ErrorContains(t, err, "first copy")

	m.addSnapshot(true)
	start := m.now
	m.now = m.now.Add(time.Minute)
	m.addSnapshot(false)
	coverage, err := m.openArchive().GetCoverage("t/a")
	require.NoError(t, err)
	for _, at := range []time.Time{start, start.Add(maxStateAge), m.now, m.now.Add(maxStateAge)} {
		require.NoError(t, coverage.CheckTime(at))
	}
	require.ErrorContains(t, coverage.CheckTime(start.Add(-1)), "starts at")
	require.ErrorContains(t, coverage.CheckTime(start.Add(maxStateAge+1)), "interrupted")
	require.ErrorContains(t, coverage.CheckTime(m.now.Add(maxStateAge+1)), "ends at")
}

func TestDamageOfABackupDirectoryIsDetected(t *testing.T) {
	m := newArchiveModel(t, 1)
	m.addSnapshot(true)
	m.openArchive()
	readDirectory := func() (clusterState, error) {
		archive, err := OpenArchive(m.directory.files)
		if err != nil {
			return nil, err
		}
		defer archive.Close()
		return m.readState(archive, "", time.Time{})
	}
	for _, name := range []string{location.ManifestName, m.directory.manifest.Segments[0].getName()} {
		path := m.getPath(name)
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := range intact {
			damaged := slices.Clone(intact)
			damaged[offset] ^= 1
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			if state, err := readDirectory(); err == nil { // the byte is padding
				require.Equal(t, m.states[m.now], state, "offset %d of %s", offset, name)
			}
		}
		require.NoError(t, os.Truncate(path, int64(len(intact)/2)))
		_, err = readDirectory()
		require.ErrorContains(t, err, "corrupt")
		require.NoError(t, os.Remove(path))
		_, err = readDirectory()
		require.ErrorIs(t, err, os.ErrNotExist)
		require.NoError(t, os.WriteFile(path, intact, 0o600))
	}
}

func TestCursorDetectsDamage(t *testing.T) {
	cursor := &Cursor{cluster: "abc", positions: []protocol.LogPosition{{Index: 5}, {Generation: 1, Index: 7, Origin: protocol.EntryOrigin{ID: 9, EntryCount: 2}}}}
	text := cursor.String()
	parsed, err := ParseCursor(text)
	require.NoError(t, err)
	require.Equal(t, cursor, parsed)
	for _, damaged := range []string{"", "AQ", text[:len(text)-2], text[:8] + "_" + text[9:]} {
		_, err := ParseCursor(damaged)
		require.Error(t, err, damaged)
	}
}

func TestCursorWithoutOriginsParses(t *testing.T) {
	cursor, err := ParseCursor("AQNhYmMBAAXt-wHg")
	require.NoError(t, err)
	require.Equal(t, &Cursor{cluster: "abc", positions: []protocol.LogPosition{{Index: 5}}}, cursor)
}
