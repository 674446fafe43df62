package e2e

import (
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/faultfile"
)

func TestRoomKeepsServingAfterAMoveFailsOnExhaustedDisks(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]faultfile.Settings{
		"below half the reserve":   {FreeBytes: 100 << 20},
		"no space for an election": {IsDiskFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkMoveOnExhaustedDisks(t, settings)
		})
	}
}

func checkMoveOnExhaustedDisks(t *testing.T, settings faultfile.Settings) {
	cluster := startCluster(t, enableDiskFaults)
	const room = "whiteboard/room"
	gatewayURLs := cluster.GetManifest().ListGatewayURLs()
	editor := joinRoom(t, gatewayURLs[0], room)
	editor.putEntry("key", "value")
	viewer := joinRoom(t, gatewayURLs[1], room)
	requireCursor := func(position string) {
		require.NoError(t, editor.Write(newContext(t), websocket.MessageText, []byte(`{"op":"cursor","value":"`+position+`"}`)))
		require.Equal(t, position, viewer.readFrame().Value)
	}
	requireCursor("1")
	before := cluster.inspectRoom(room)

	cluster.fillDisks(settings)
	for _, position := range []string{"2", "3"} {
		cluster.runAdmin("move", room).requireFailure("storage full")
		requireCursor(position)
	}

	cluster.freeDisks()
	cluster.waitUntilHealthy()
	require.Equal(t, before, cluster.inspectRoom(room))
	cluster.runAdmin("move", room).requireSuccess()
	editor.putEntry("key", "later")
	frame := viewer.readFrame()
	for frame.Type == "cursor" { // The new owner may repeat it.
		frame = viewer.readFrame()
	}
	require.Equal(t, "later", frame.Value)
}
