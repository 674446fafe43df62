package backup

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

const idleStoreIndex = 7

// idleStore has one room, which never changes.
type idleStore struct {
	client   *Client
	renewals chan protocol.ShardPosition
	// isFailing belongs to the loop.
	isFailing bool
	// hasSupersession says that a renewal has had IsSuperseded.
	hasSupersession atomic.Bool
}

func startIdleStore(t *testing.T) *idleStore {
	s := &idleStore{renewals: make(chan protocol.ShardPosition, 1000)}
	s.client = connectToMock(t, func(loop env.Loop) (string, error) {
		server := link.NewEndpoint(loop, protocol.Identity{Node: "store", Role: protocol.RoleStore}, nil, slog.New(slog.DiscardHandler))
		listener, err := server.Listen("127.0.0.1:0", func(*link.Link) link.Handler { return s })
		if err != nil {
			return "", err
		}
		return listener.Addr(), nil
	})
	return s
}

func (s *idleStore) OnMessage(l *link.Link, message protocol.Message) {
	if inspection, ok := message.(*protocol.StoreRequest); ok { // of the erasure log, which is empty
		l.Send(&protocol.StoreReply{ID: inspection.ID, Result: protocol.Result{Status: protocol.StatusOK, Header: &protocol.RoomHeader{}}})
		return
	}
	request, ok := message.(*protocol.ExportRequest)
	if !ok {
		return
	}
	reply := &protocol.ExportReply{IsLast: true, Changes: &protocol.ChangeReply{Position: protocol.LogPosition{Index: idleStoreIndex}}}
	switch {
	case s.isFailing:
		reply.Error = "injected failure"
	case request.IsSuperseded:
		s.hasSupersession.Store(true)
	case len(request.RenewedLeases) > 0:
		s.renewals <- request.RenewedLeases[0]
	case request.Since == nil:
		reply.Changes.Parts = []protocol.IncrementPart{{RoomPart: *newPart("board/a", 0, false)}}
	}
	l.Send(reply)
}

func (*idleStore) OnClose(*link.Link, error) {}

// runBackup stops once onComplete, which runs after each save that has a base, returns true.
func (s *idleStore) runBackup(t *testing.T, directory string, onComplete func() bool) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return s.client.WriteContinuously(ctx, location.LocalDirectory(directory), ContinuousOptions{Retention: time.Hour, OnFailure: func(error) {}, OnSave: func(progress Progress) {
		if progress.CopiedShardCount > 0 && onComplete() {
			cancel()
		}
	}})
}

func (s *idleStore) replaceCluster() {
	status := *s.client.status.Load()
	status.Cluster = "successor"
	s.client.adoptStatus(&status)
	s.client.runOnLoop(func() { s.isFailing = true })
}

func getBasePath(directory string) string {
	return filepath.Join(directory, segmentInfo{Number: 1}.getName())
}

func TestBackupStopsIfASegmentDisappears(t *testing.T) {
	directory := t.TempDir()
	// Saves and size checks have separate timers, so another save can precede the check.
	removeBase := sync.OnceValue(func() error { return os.Remove(getBasePath(directory)) })
	require.ErrorIs(t, startIdleStore(t).runBackup(t, directory, func() bool { return removeBase() != nil }), errDamagedBackup)
}

func TestBackupStopsAtACorruptSegmentUntilThatIsRepaired(t *testing.T) {
	store, directory := startIdleStore(t), t.TempDir()
	require.NoError(t, store.runBackup(t, directory, func() bool { return true }))
	intact, err := os.ReadFile(getBasePath(directory))
	require.NoError(t, err)
	corrupt := slices.Clone(intact)
	corrupt[10] ^= 1
	require.NoError(t, os.WriteFile(getBasePath(directory), corrupt, 0o600))
	require.ErrorIs(t, store.runBackup(t, directory, func() bool { return false }), errDamagedBackup)

	_, err = openBackupDirectory(location.LocalDirectory(directory), "", 1, readLocalClocks)
	require.ErrorIs(t, err, errDamagedBackup, "a restart must not wait for the scrub")
	require.NoError(t, os.WriteFile(getBasePath(directory), intact, 0o600))
	require.NoError(t, store.runBackup(t, directory, func() bool { return true }))
}

func TestBackupRenewsTheLeaseOfItsSavedPosition(t *testing.T) {
	store, isRenewed := startIdleStore(t), false
	require.NoError(t, store.runBackup(t, t.TempDir(), func() bool {
		for len(store.renewals) > 0 && !isRenewed {
			isRenewed = <-store.renewals == protocol.ShardPosition{Shard: 1, Index: idleStoreIndex}
		}
		return isRenewed
	}))
	require.True(t, isRenewed)
}

func TestOnlyOneExportOfAStoreCopiesLargeRooms(t *testing.T) {
	r := new(recorder)
	wholeRoom := &protocol.ExportReply{Changes: &protocol.ChangeReply{Parts: []protocol.IncrementPart{{RoomPart: *newPart("board/a", 0, true)}}}}
	delta := &protocol.ExportReply{Changes: &protocol.ChangeReply{Parts: []protocol.IncrementPart{{IsDelta: true}}}}
	for _, expected := range []error{nil, errNeedsBulkSlot} {
		slots, err := r.acquireSlots(t.Context(), "store", false)
		require.NoError(t, err)
		require.NoError(t, slots.admitReply(delta))
		require.ErrorIs(t, slots.admitReply(wholeRoom), expected)
	}
}

func TestFeedAndBackupStopIfTheClusterIsReplaced(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	store := startIdleStore(t)
	require.ErrorIs(t, store.client.ReadChanges(ctx, ChangeOptions{
		Follow: true, OnChanges: func([]protocol.RoomChange) error { return nil }, OnFailure: func(error) {},
		OnCursor: func(Cursor) error {
			store.replaceCluster()
			return nil
		},
	}), ErrExpiredCursor)

	store = startIdleStore(t)
	require.ErrorIs(t, store.runBackup(t, t.TempDir(), func() bool {
		store.replaceCluster()
		return false
	}), errReplacedCluster)
}

func TestStatusNamesARestoringRoomUntilItHasAVersion(t *testing.T) {
	restoringRooms := []protocol.RoomID{"t/a"}
	unchanged := &protocol.ExportReply{IsLast: true, Changes: new(protocol.ChangeReply)}
	restored := &protocol.ExportReply{IsLast: true, Changes: &protocol.ChangeReply{Parts: []protocol.IncrementPart{{RoomPart: *newPart("t/a", 0, false)}}}}
	m := newClockModel(t)
	r, reader := newMockRecorder(t, m.archiveModel, newRestoringReply("t/a"), unchanged, unchanged, restored, newRestoringReply("t/a"), restored)
	shard := m.directory.copyManifest().Shards[0]
	takeSnapshots := func(count int) (Coverage, Progress) {
		for range count {
			m.advanceClocks(4 * time.Second)
			require.NoError(t, r.recordSnapshot(t.Context(), reader, shard.Position, &shard))
		}
		coverage, err := m.openArchive().GetCoverage("")
		require.NoError(t, err)
		return coverage, m.directory.copyManifest().getProgress(m.directory.readTimeline())
	}

	coverage, progress := takeSnapshots(3)
	omittedTime := m.clocks.wallTime
	require.Equal(t, restoringRooms, coverage.ListOmittedRooms(time.Time{}))
	require.Equal(t, restoringRooms, progress.OmittedRooms)
	require.GreaterOrEqual(t, time.Since(progress.EndTime), 12*time.Second)

	coverage, progress = takeSnapshots(3)
	require.Empty(t, coverage.ListOmittedRooms(time.Time{}))
	require.Empty(t, progress.OmittedRooms)
	require.Equal(t, restoringRooms, coverage.ListOmittedRooms(omittedTime))
	require.Empty(t, coverage.ListOmittedRooms(omittedTime.Add(-2*time.Second)))
	require.Len(t, coverage.Omissions, 1, "the second restore was short")
}

func TestFirstBaseRecordsTheRoomsThatItOmits(t *testing.T) {
	m := newArchiveModel(t, 1)
	r, reader := newMockRecorder(t, m, newRestoringReply("t/a"))
	r.options.OnFailure = func(error) {}
	require.NoError(t, r.recordSnapshot(t.Context(), reader, nil, new(shardProgress)))
	coverage, err := m.openArchive().GetCoverage("")
	require.NoError(t, err)
	require.Equal(t, []protocol.RoomID{"t/a"}, coverage.ListOmittedRooms(time.Time{}))
}

func TestExcessOmissionsBecomeAGap(t *testing.T) {
	start := time.Unix(1000, 0)
	shard := shardProgress{Omissions: slices.Repeat([]Omission{{Start: start, End: start.Add(time.Minute)}}, 2*maxShardOmissions)}
	shard.limitOmissions()
	require.Len(t, shard.Omissions, maxShardOmissions)
	require.Equal(t, []Gap{{Start: start.Add(maxStateAge), End: start.Add(time.Minute)}}, shard.Gaps)
}

// supersededDirectory gets another writer after its first manifest.
type supersededDirectory struct{ location.LocalDirectory }

func (d supersededDirectory) WriteManifest(data []byte) error {
	if _, err := d.ReadManifest(); err == nil {
		return location.ErrSuperseded
	}
	return d.LocalDirectory.WriteManifest(data)
}

func TestOnlyASupersededBackupTellsTheStoresToForgetIt(t *testing.T) {
	store := startIdleStore(t)
	require.NoError(t, store.runBackup(t, t.TempDir(), func() bool { return true }))
	require.False(t, store.hasSupersession.Load())

	files := supersededDirectory{location.LocalDirectory(t.TempDir())}
	err := store.client.WriteContinuously(t.Context(), files, ContinuousOptions{Retention: time.Hour, OnFailure: func(error) {}})
	require.ErrorIs(t, err, location.ErrSuperseded)
	require.Eventually(t, store.hasSupersession.Load, time.Minute, time.Millisecond)
}
