package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/overload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestWriteIntervalsFollowTheLevelAndTheSparsityOfTheLinks(t *testing.T) {
	assert.Zero(t, selectWriteIntervals(overload.LevelDelayPresence, 1))
	assert.Zero(t, selectWriteIntervals(overload.LevelCloseSockets, 0))
	assert.Equal(t, protocol.WriteIntervals{PresenceMilliseconds: 400}, selectWriteIntervals(overload.LevelSlowSpectators, 1))
	expected := protocol.WriteIntervals{PresenceMilliseconds: 200, BroadcastMilliseconds: 200}
	assert.Equal(t, expected, selectWriteIntervals(overload.LevelLimitOutput, 0.48))
}
