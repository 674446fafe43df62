package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func consumeCPU(duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; {
	}
}

// kernelTicker makes a loop active without a Go timer or a goroutine, either of which could wake a thread.
type kernelTicker struct {
	fd       int
	stopTime time.Time
}

func (k kernelTicker) onReady(readiness) {
	_, _ = unix.Read(k.fd, make([]byte, 8))
	if time.Now().After(k.stopTime) {
		_ = unix.TimerfdSettime(k.fd, 0, &unix.ItimerSpec{}, nil)
	}
}

func TestGoTimersExpireBesideALoopThatBecomesActive(t *testing.T) {
	const sleepDuration, activeDuration = 60 * time.Millisecond, 2 * time.Second
	for range 8 {
		loop, err := Start()
		require.NoError(t, err)
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
		require.NoError(t, err)
		loop.Call(func() {
			err = loop.registerDescriptor(fd, kernelTicker{fd, time.Now().Add(activeDuration)}, interest{read: true})
		})
		require.NoError(t, err)
		period := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(sleepDuration / 3)), Interval: unix.NsecToTimespec(1e5)}
		require.NoError(t, unix.TimerfdSettime(fd, 0, &period, nil))

		// The overlap puts the timer of this goroutine on another Go processor than the loop.
		loop.Post(func() { consumeCPU(6 * time.Millisecond) })
		consumeCPU(3 * time.Millisecond)
		start := time.Now()
		time.Sleep(sleepDuration)
		elapsed := time.Since(start)
		loop.Stop()
		require.Less(t, elapsed, activeDuration/4)
	}
}
