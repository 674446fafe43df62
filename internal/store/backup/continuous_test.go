package backup

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newMockRecorder returns a recorder of one shard, whose store answers each snapshot with the next element of replies.
func newMockRecorder(t *testing.T, m *archiveModel, replies ...*protocol.ExportReply) (*recorder, *changeReader) {
	store := &mockStore{replies: replies}
	client := connectToMock(t, func(loop env.Loop) (string, error) {
		server := link.NewEndpoint(loop, protocol.Identity{Node: "store", Role: protocol.RoleStore}, nil, slog.New(slog.DiscardHandler))
		listener, err := server.Listen("127.0.0.1:0", func(*link.Link) link.Handler { return store })
		if err != nil {
			return "", err
		}
		return listener.Addr(), nil
	})
	return client.newRecorder(m.directory, ContinuousOptions{}), client.newChangeReaders()[0]
}

func newRestoringReply(room protocol.RoomID) *protocol.ExportReply {
	return &protocol.ExportReply{IsLast: true, RestoringRooms: []protocol.RoomID{room}, Changes: new(protocol.ChangeReply)}
}

// The room may have been edited at any time between the last snapshot and the start of its restore.
func TestPauseIsAGapIfItsOnlyChangedRoomIsBeingRestored(t *testing.T) {
	m := newArchiveModel(t, 1)
	m.now = m.now.Add(-time.Hour)
	m.directory.manifest.StartTime = m.now
	m.addSnapshot(true)
	r, reader := newMockRecorder(t, m, newRestoringReply("t/a"))
	progress := m.directory.copyManifest().Shards[0]
	require.NoError(t, r.recordSnapshot(t.Context(), reader, progress.Position, &progress))

	coverage, err := m.openArchive().GetCoverage("t/a")
	require.NoError(t, err)
	require.ErrorContains(t, coverage.CheckTime(m.now.Add(30*time.Minute)), "interrupted")
}

func TestBaseReportsTheRoomsThatItOmits(t *testing.T) {
	r, reader := newMockRecorder(t, newArchiveModel(t, 1), newRestoringReply("t/a"), newRestoringReply("t/b"))
	var failures []error
	r.options.OnFailure = func(err error) { failures = append(failures, err) }
	var progress shardProgress
	for range 2 { // the second snapshot is an increment, which keeps the previous version of t/b
		require.NoError(t, r.recordSnapshot(t.Context(), reader, progress.Position, &progress))
	}
	require.Len(t, failures, 1)
	require.ErrorContains(t, failures[0], `"t/a"`)
}
