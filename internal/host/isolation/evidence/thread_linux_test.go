package evidence

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/app"
)

func TestWaitShareDistinguishesBlockingFromComputingSystemCalls(t *testing.T) {
	if _, err := os.ReadFile("/proc/self/syscall"); err != nil {
		t.Skip("the kernel does not report system calls: ", err)
	}
	isBlocking, buffer := true, make([]byte, 4<<20)
	recorder := newTestRecorder(t, func(app.RoomConfig, *app.Effects) {
		for end := time.Now().Add(40 * time.Millisecond); time.Now().Before(end); {
			if isBlocking {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(end)))), nil)
			} else {
				_, _ = unix.Getrandom(buffer, 0)
			}
		}
	})
	room, effects := recorder.NewRoom(app.RoomConfig{ID: "a/1"}), new(app.Effects)
	runUntil := func(isExpected func() bool) {
		for deadline := time.Now().Add(time.Minute); !isExpected(); {
			require.NoError(t, room.RunTurn(&app.Event{MeasuresWait: true}, effects))
			require.True(t, time.Now().Before(deadline), "WaitShare is %v", effects.WaitShare)
		}
	}
	runUntil(func() bool { return effects.WaitShare > 0.7 })
	isBlocking = false
	runUntil(func() bool { return effects.WaitShare < 0.3 })
}
