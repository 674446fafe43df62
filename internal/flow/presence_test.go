package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

func TestPresenceIntervalFollowsTheScarcerResource(t *testing.T) {
	const ms = time.Millisecond
	loop := simenv.NewWorld(1).NewProcess("host")
	for _, test := range []struct {
		pressure             float64
		queueDelay, expected time.Duration
	}{{0, 0, 0}, {0, 5 * ms, 0}, {0, 20 * ms, 150 * ms}, {0, time.Minute, MaxPresenceInterval}, {1, 6 * ms, 50 * ms}, {1, 20 * ms, 150 * ms}} {
		loop.CPUPressure = test.pressure
		assert.Equal(t, test.expected, GetPresenceInterval(loop, test.queueDelay), "%+v", test)
	}
}
