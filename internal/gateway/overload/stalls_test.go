package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
)

func convertSeconds(seconds int) env.Instant {
	return env.Instant(0).Add(time.Duration(seconds) * time.Second)
}

func TestLagOmitsTheSocketsOwnStall(t *testing.T) {
	var stalls Stalls
	stalls.RecordStart(convertSeconds(1))
	stalls.RecordEnd(convertSeconds(11))
	assert.Equal(t, Lag{Wait: time.Second}, stalls.MeasureLag(convertSeconds(4), convertSeconds(12)))
	// The socket has been only 8 s behind, so the byte limit has added the rest.
	assert.Equal(t, Lag{Added: 2 * time.Second, Wait: 4 * time.Second}, stalls.MeasureLag(convertSeconds(5), convertSeconds(15)))
}

func TestBriefStallsDoNotPostponeTheClose(t *testing.T) {
	var stalls Stalls
	for second := 0; second < 8; second += 2 {
		stalls.RecordStart(convertSeconds(second))
		stalls.RecordEnd(convertSeconds(second + 1))
	}
	assert.Equal(t, Lag{Added: 4 * time.Second, Wait: 8 * time.Second}, stalls.MeasureLag(0, convertSeconds(8)))
}
