package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/overload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestWriteIntervalsFollowTheLevelAndTheSparsityOfTheLinks(t *testing.T) {
	assert.Zero(t, selectWriteIntervals(overload.LevelDelayPresence, true, 1))
	assert.Zero(t, selectWriteIntervals(overload.LevelCloseSockets, true, 0))
	assert.Equal(t, protocol.WriteIntervals{PresenceMilliseconds: 400}, selectWriteIntervals(overload.LevelSlowSpectators, true, 1))
	expected := protocol.WriteIntervals{PresenceMilliseconds: 200, BroadcastMilliseconds: 200}
	assert.Equal(t, expected, selectWriteIntervals(overload.LevelLimitOutput, true, 0.48))
}

func TestStealTimeWithoutADelayLetsOnlyPresenceWait(t *testing.T) {
	assert.Equal(t, protocol.WriteIntervals{PresenceMilliseconds: 400}, selectWriteIntervals(overload.LevelTransferSessions, false, 1))
}
