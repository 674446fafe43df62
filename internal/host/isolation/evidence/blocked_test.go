package evidence

import (
	"context"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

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

func TestWaitForAnotherGoroutineIsBlockingOnlyIfNoneNeedsACPU(t *testing.T) {
	var mutex sync.Mutex
	mutex.Lock()
	defer mutex.Unlock()
	go pprof.Do(t.Context(), pprof.Labels(roomLabel, "a/waiting"), func(context.Context) {
		mutex.Lock()
		defer mutex.Unlock()
	})
	var waiting []goroutineGroup
	require.Eventually(t, func() bool {
		waiting = slices.DeleteFunc(listGoroutines(), func(group goroutineGroup) bool { return group.room != "a/waiting" || group.state != stateParked })
		return len(waiting) > 0
	}, time.Minute, time.Millisecond)
	require.True(t, inspectGroups([]goroutineGroup{{count: 1}, waiting[0]}, 0).IsBlocked["a/waiting"])
	require.False(t, inspectGroups([]goroutineGroup{{count: 2}, waiting[0]}, 1).IsBlocked["a/waiting"])
}
