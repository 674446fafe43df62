package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRoomIsBlockedOnlyIfNoneOfItsGoroutinesCanNeedACPU(t *testing.T) {
	groups := []goroutineGroup{
		{count: 1},
		{count: 1, room: "a/sleeping", state: stateParked},
		{count: 2, room: "a/sleeping", task: "1"},
		{count: 3, room: "a/parallel"},
		{count: 1, room: "a/parallel", state: stateParked},
		{count: 1, room: "a/syscall", state: stateExternal},
	}
	require.Equal(t, map[protocol.RoomID]bool{"a/sleeping": true, "a/parallel": false, "a/syscall": false}, inspectGroups(groups, 5).IsBlocked)
	require.False(t, inspectGroups(groups, 6).IsConclusive)
}
