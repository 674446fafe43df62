package apitest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestTaskIDsRiseAndFitJavaScriptAfterRestoresAndForcedRecoveries(t *testing.T) {
	clockEpoch := protocol.NewClockEpoch(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	var ids []uint64
	for _, epoch := range []protocol.Epoch{
		100, protocol.NewEpoch(1, 5), protocol.NewEpoch(100, 5), protocol.NewEpoch(100, 24*protocol.RestoreEpochGap),
		clockEpoch, clockEpoch + 1000, protocol.MaxRestorableEpoch,
	} {
		host, handler := newHost()
		host.Epoch = epoch
		handler.onFrame = func(root roomd.Object, _ roomd.Socket) error {
			for range 3 {
				ids = append(ids, must(root.StartTask("echo", nil)))
			}
			return root.Delete()
		}
		for socket := range protocol.SocketID(2) { // A change of owner adds less to the epoch than the tasks have.
			host.CrashRoom()
			host.RunTurn(newOpenEvent(1+socket, protocol.Request{}))
			host.RunTurn(newFrameEvent(1+socket, ""))
		}
	}
	require.Len(t, ids, 7*6)
	require.IsIncreasing(t, ids)
	require.Less(t, ids[len(ids)-1], uint64(1)<<53)
}
