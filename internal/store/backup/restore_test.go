package backup

import (
	"bytes"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func (s interruptibleStore) restoreFile(t *testing.T, file []byte, overwrite bool) (RestoreReport, error) {
	return s.client.RestoreRooms(t.Context(), bytes.NewReader(file), RestoreOptions{Overwrite: overwrite})
}

func (s interruptibleStore) abortFile(t *testing.T, file []byte) AbortReport {
	s.interruptAfter(math.MaxInt)
	report, err := s.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.NoError(t, err)
	return report
}

func TestAbortNamesExactlyTheRoomsThatLackTheirPreviousContent(t *testing.T) {
	const maxRequestCount = 10
	store, replacedCount := startInterruptibleStore(t), 0
	for _, file := range [][]byte{encodeFile(t, newPart(restoredRoom, 0, false)), encodeFile(t, newPart(restoredRoom, 0, true), newPart(restoredRoom, 1, false))} {
		for combination := range maxRequestCount * maxRequestCount {
			store.setValues(map[string][]byte{"key": []byte("previous")})
			for _, requestCount := range []int{combination / maxRequestCount, combination % maxRequestCount} {
				store.interruptAfter(requestCount)
				_, _ = store.restoreFile(t, file, true)
				if room := store.copyRoom(); !room.Header.IsRestoring() {
					break
				}
			}
			if room := store.copyRoom(); !room.Header.IsRestoring() {
				continue
			}
			report, expected := store.abortFile(t, file), AbortReport{ReleasedCount: 1}
			if string(store.copyRoom().Values["key"]) != "previous" {
				expected.ReplacedRooms = []protocol.RoomID{restoredRoom}
				replacedCount++
			}
			require.Equal(t, expected, report, "combination=%d", combination)
		}
	}
	require.Positive(t, replacedCount)
}

func (s interruptibleStore) setRoomOfEarlierRestore(values map[string][]byte) {
	s.setValues(values)
	s.client.runOnLoop(func() {
		s.GetRoom(restoredRoom).Execute(&protocol.Command{Operation: protocol.OpRestore, Epoch: 1, NextEpoch: 2, Owner: 0x9e3779b97f4a7c15})
	})
}

func TestAbortOfAnEarlierReleasesRestoreNeedsAnUndoCopy(t *testing.T) {
	store, file := startInterruptibleStore(t), encodeFile(t, newPart(restoredRoom, 0, true), newPart(restoredRoom, 1, false))
	store.setRoomOfEarlierRestore(map[string][]byte{"key": []byte("partial")})
	refused := AbortReport{UnverifiedRooms: []protocol.RoomID{restoredRoom}}
	require.Equal(t, refused, store.abortFile(t, file))

	store.interruptAfter(7) // The repetition makes an undo copy of the partial room.
	_, err := store.restoreFile(t, file, false)
	require.ErrorIs(t, err, errSuperseded)
	require.Contains(t, store.copyRoom().Values, undoMarkerKey)
	require.Equal(t, refused, store.abortFile(t, file))
	report, err := store.restoreFile(t, file, false)
	require.NoError(t, err)
	require.Equal(t, RestoreReport{RestoredCount: 1}, report)

	store.setRoomOfEarlierRestore(map[string][]byte{"key": []byte("partial"), undoMarkerKey: nil, undoKeyPrefix + "key": []byte("previous")})
	require.Equal(t, AbortReport{ReleasedCount: 1}, store.abortFile(t, file))
	require.Equal(t, map[string][]byte{"key": []byte("previous")}, store.copyRoom().Values)
}

func TestRoomCountsAsPreviouslyRestoredOnlyWithTheSameContent(t *testing.T) {
	store, file := startInterruptibleStore(t), encodeFile(t, newPart(restoredRoom, 0, false))
	requireReport := func(expected RestoreReport, file []byte) {
		t.Helper()
		report, err := store.restoreFile(t, file, false)
		require.NoError(t, err)
		require.Equal(t, expected, report)
	}
	existing := RestoreReport{ExistingCount: 1, ExistingRooms: []protocol.RoomID{restoredRoom}}
	edited, rescheduled := newPart(restoredRoom, 0, false), newPart(restoredRoom, 0, false)
	edited.Page.Entries[0].Value = []byte("edited")
	rescheduled.AlarmTime++

	requireReport(RestoreReport{RestoredCount: 1}, file)
	requireReport(RestoreReport{PreviouslyRestoredCount: 1}, file)
	requireReport(existing, encodeFile(t, edited))
	requireReport(existing, encodeFile(t, rescheduled))
	_, err := store.client.DeleteRoom(t.Context(), restoredRoom)
	require.NoError(t, err)
	requireReport(existing, file)
}

func TestRestoreSucceedsIfItsLastCommitIsResentAfterTheRelease(t *testing.T) {
	store := startInterruptibleStore(t)
	store.client.runOnLoop(func() {
		actions := map[protocol.Operation]storetest.Action{protocol.OpCommit: storetest.HoldReply, protocol.OpRelease: storetest.DropReply}
		store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
			defer delete(actions, request.Command.Operation)
			return actions[request.Command.Operation]
		}
	})
	report, err := store.restoreFile(t, encodeFile(t, &protocol.RoomPart{Room: restoredRoom}), false)
	require.NoError(t, err)
	require.Equal(t, RestoreReport{RestoredCount: 1}, report)
}

// mockHost confirms fences while it is reachable. Its fields belong to the loop.
type mockHost struct {
	isReachable bool
	fencedEpoch protocol.Epoch
}

func (h *mockHost) OnMessage(l *link.Link, message protocol.Message) {
	if !h.isReachable {
		l.Close()
		return
	}
	h.fencedEpoch = message.(*protocol.Fence).Epoch
	l.Send(message)
}

func (*mockHost) OnClose(*link.Link, error) {}

// startOwner adds an unreachable host, which owns the room under epoch 1.
func (s interruptibleStore) startOwner(t *testing.T) *mockHost {
	const incarnation protocol.Incarnation = 101
	host, status := new(mockHost), *s.client.status.Load()
	s.setValues(nil)
	s.client.runOnLoop(func() {
		s.GetRoom(restoredRoom).Header.Owner = incarnation
		endpoint := link.NewEndpoint(s.client.config.Admin.Loop, protocol.Identity{Node: "host", Role: protocol.RoleHost}, nil, slog.New(slog.DiscardHandler))
		if listener, err := endpoint.Listen("127.0.0.1:0", func(*link.Link) link.Handler { return host }); err == nil {
			node := admin.NodeStatus{ID: "host", Role: protocol.RoleHost, Address: listener.Addr(), Incarnation: incarnation.String()}
			status.Nodes = append(slices.Clip(status.Nodes), node)
		}
	})
	require.Len(t, status.Nodes, 2)
	s.client.adoptStatus(&status)
	return host
}

func TestRepeatedCommandFencesTheOwnerThatTheFirstDidNotReach(t *testing.T) {
	file := encodeFile(t, newPart(restoredRoom, 0, false))
	for name, repeat := range map[string]func(interruptibleStore) (any, error){
		"delete":    func(s interruptibleStore) (any, error) { return s.client.DeleteRoom(t.Context(), restoredRoom) },
		"overwrite": func(s interruptibleStore) (any, error) { return s.restoreFile(t, file, true) },
		"restore":   func(s interruptibleStore) (any, error) { return s.restoreFile(t, file, false) },
		"abort": func(s interruptibleStore) (any, error) {
			return s.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := startInterruptibleStore(t)
			host := store.startOwner(t)
			// On a slow machine, the timeout can also end an earlier step.
			store.client.config.Timeout = 200 * time.Millisecond
			for room := store.copyRoom(); room.Header.Epoch == 1; room = store.copyRoom() {
				_, err := store.restoreFile(t, file, true)
				require.Error(t, err)
			}
			store.client.runOnLoop(func() { host.isReachable = true })
			require.Eventually(t, func() bool {
				_, err := repeat(store)
				return err == nil
			}, time.Minute, time.Millisecond)
			var fencedEpoch protocol.Epoch
			store.client.runOnLoop(func() { fencedEpoch = host.fencedEpoch })
			require.Greater(t, fencedEpoch, protocol.Epoch(1))
		})
	}
}
