package yjs_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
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
			host.Application, err = app.New(&fullType)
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
	if knownissue.ExpectFailure(t, `room storage size is \d+, maximum is 1`) {
		return
	}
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
	host.Application, err = app.New(&fullType)
	require.NoError(t, err)
	host.Epoch += protocol.RestoreEpochGap
	host.CrashRoom()

	host.fetchCopy()
	require.NotZero(t, host.AlarmTime)
	runAlarms()
	require.Zero(t, host.AlarmTime)
}
