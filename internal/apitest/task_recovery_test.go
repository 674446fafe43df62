package apitest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestTaskIDsRiseAndFitJavaScriptAfterForcedRecoveries(t *testing.T) {
	var ids []uint64
	for _, epoch := range []protocol.Epoch{100, protocol.NewEpoch(1, 5), protocol.NewEpoch(100, 5)} {
		host, handler := newHost()
		host.Epoch = epoch
		host.CrashRoom()
		handler.onFrame = func(root roomd.Object, _ roomd.Socket) error {
			ids = append(ids, must(root.StartTask("echo", nil)))
			return nil
		}
		host.RunTurn(newOpenEvent(1, protocol.Request{}))
		host.RunTurn(newFrameEvent(1, ""))
	}
	require.IsIncreasing(t, ids)
	require.Less(t, ids[2], uint64(1)<<53)
}
