package yjs_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs"
)

func TestDocumentOfAFullRoomLoadsAfterAnUpgradeOrARestore(t *testing.T) {
	for name, changeHost := range map[string]func(*documentHost){
		"upgrade": func(host *documentHost) { host.Format = protocol.LatestFormat },
		"restore": func(host *documentHost) { host.Epoch += protocol.RestoreEpochGap },
	} {
		t.Run(name, func(t *testing.T) {
			host := newDocumentHost(t, projectType, "body")
			host.Format = protocol.FormatRollouts
			host.createCopy(7)
			fullType := *projectType
			fullType.MaxStorageSize = 1
			var err error
			host.Application, err = roomd.NewApplication(&fullType)
			require.NoError(t, err)
			changeHost(host)
			host.CrashRoom()

			require.EqualValues(t, http.StatusOK, host.sendRequest(http.MethodGet, nil).Status)
			content, closeCode := host.syncCopy(host.fetchCopy())
			require.Zero(t, closeCode)
			require.EqualValues(t, 1, content.ComputeStateVector()[7])
			require.EqualValues(t, http.StatusRequestEntityTooLarge, host.sendRequest(http.MethodPost, encodeBinaryValue(2, 100)).Status)
			require.EqualValues(t, http.StatusNoContent, host.sendRequest(http.MethodDelete, nil).Status)
		})
	}
}

func TestCleanupOfARestoredDocumentEndsInAFullRoom(t *testing.T) {
	host := newDocumentHost(t, projectType, "body")
	host.createCopy(7)
	runAlarms := func() {
		for range 20 {
			if host.AlarmTime != 0 {
				host.Now = time.UnixMilli(max(host.AlarmTime, host.Now.UnixMilli()))
				require.Empty(t, host.RunTurn(app.Event{Kind: app.EventAlarm}).Failure)
			}
		}
	}
	runAlarms()
	fullType := *projectType
	fullType.MaxStorageSize = 1
	var err error
	host.Application, err = roomd.NewApplication(&fullType)
	require.NoError(t, err)
	host.Epoch += protocol.RestoreEpochGap
	host.CrashRoom()

	host.fetchCopy()
	require.NotZero(t, host.AlarmTime)
	runAlarms()
	require.Zero(t, host.AlarmTime)
}

// fillRoom makes the application's key "padding" take the room to exactly fullStorageSize.
func (w *workspace) fillRoom() {
	w.runTurn(func(document roomd.Object) {
		require.NoError(w.t, document.Storage().Put("padding", nil))
		size, err := document.MeasureRoomSize()
		require.NoError(w.t, err)
		require.NoError(w.t, document.Storage().Put("padding", make([]byte, fullStorageSize-size)))
	})
}

func (w *workspace) measureRoomSize() (size int64) {
	w.runTurn(func(document roomd.Object) {
		var err error
		size, err = document.MeasureRoomSize()
		require.NoError(w.t, err)
	})
	return size
}

func TestCleanupInAFullRoomRemovesGarbageAndAdmitsNothing(t *testing.T) {
	for name, updates := range map[string][][]byte{
		"losing value":            {encodeInsertion(2, 0, "a"), encodeMapEntry(1, 0, "secret"), encodeMapEntry(2, 1, "winner")},
		"text after its deletion": {encodeInsertion(1, 0, "a"), encodeDeletion(1, 1, 6), encodeInsertion(1, 1, "secret")},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, yjs.Options{}, fullStorageSize)
			for _, data := range updates {
				require.Equal(t, http.StatusNoContent, w.postUpdate(data))
			}
			w.fillRoom()
			w.AdvanceClock(time.Minute)
			require.False(t, w.hasDeletedData())
			require.False(t, strings.Contains(w.readStorage(), "secret"))

			w.fillRoom()
			for client := uint64(10); client < 30; client++ {
				require.Equal(t, http.StatusRequestEntityTooLarge, w.postUpdate(encodeMapEntry(client, 0, "value")))
				require.Equal(t, http.StatusRequestEntityTooLarge, w.postUpdate(encodeSeparateDeletions(client, 10)))
				w.Crash()
				fetchCopy(w.Room)
				w.AdvanceClock(time.Minute)
			}
			require.LessOrEqual(t, w.measureRoomSize(), int64(fullStorageSize+100))
		})
	}
}

func TestDocumentAboveItsRoomsLimitAcceptsADeletionAndNoInsertion(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	require.EqualValues(t, http.StatusNoContent, host.sendRequest(http.MethodPost, encodeInsertion(1, 0, strings.Repeat("secret", 100)+"retained")).Status)
	fullType := *documentType
	fullType.MaxStorageSize = 1
	var err error
	host.Application, err = roomd.NewApplication(&fullType)
	require.NoError(t, err)
	host.CrashRoom()

	require.EqualValues(t, http.StatusNoContent, host.sendRequest(http.MethodPost, encodeDeletion(1, 0, 600)).Status)
	require.EqualValues(t, http.StatusRequestEntityTooLarge, host.sendRequest(http.MethodPost, encodeInsertion(2, 0, "a")).Status)
	content := string(host.sendRequest(http.MethodGet, nil).Payload)
	require.NotContains(t, content, "secret")
	require.Contains(t, content, "retained")
}

func TestSmallDeletionAboveTheRoomsLimitSucceedsOrGets413(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	require.EqualValues(t, http.StatusNoContent, host.sendRequest(http.MethodPost, encodeInsertion(1, 0, strings.Repeat("abcdefgh", 17500))).Status)
	fullType := *documentType
	fullType.MaxStorageSize = 1
	for alarmCount := 0; host.AlarmTime != 0 && alarmCount < 100; alarmCount++ {
		host.Now = time.UnixMilli(max(host.AlarmTime, host.Now.UnixMilli()))
		require.Empty(t, host.RunTurn(app.Event{Kind: app.EventAlarm}).Failure)
	}
	var err error
	host.Application, err = roomd.NewApplication(&fullType)
	require.NoError(t, err)
	host.CrashRoom()

	for index, length := range []uint64{1, 15, 25, 35, 50, 100, 900} {
		status := int(host.sendRequest(http.MethodPost, encodeDeletion(1, 100+17000*uint64(index), length)).Status)
		if length >= 50 || status != http.StatusRequestEntityTooLarge {
			require.Equal(t, http.StatusNoContent, status, "length %d", length)
		}
	}
}
