package deadline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestSlackFollowsTheWaitingSocketsAndHoldsOnceClosingHasBegun(t *testing.T) {
	var slack CloseSlack
	now := env.Instant(time.Hour)
	slack.RecordWaitingSockets(1_000_000, 100_000, now)
	assert.Equal(t, MinHandoffLimit, slack.GetHandoffLimit())
	slack.RecordWaitingSockets(10_000, 100_000, now)
	limit := MaxHandoffLimit - 10_000*CloseDuration
	assert.Equal(t, limit, slack.GetHandoffLimit())

	slack.RecordTimeout(1, now)
	slack.RecordWaitingSockets(0, 100_000, now.Add(100*time.Millisecond))
	assert.Equal(t, limit, slack.GetHandoffLimit())
	slack.RecordWaitingSockets(0, 100_000, now.Add(protocol.HandoffDeadline-limit))
	assert.Equal(t, MaxHandoffLimit, slack.GetHandoffLimit())
}

func TestSlackOfALoopThatIsCutOffCoversItsWholeMachine(t *testing.T) {
	slack := CloseSlack{MachineLoopCount: 12}
	slack.RecordWaitingSockets(700, 2000, 0)
	assert.Equal(t, MaxHandoffLimit-700*CloseDuration, slack.GetHandoffLimit())
	slack.RecordWaitingSockets(1300, 2000, 0)
	assert.Equal(t, MaxHandoffLimit-12*1300*CloseDuration, slack.GetHandoffLimit())
}

func TestOnlyRecentRecurringTickDelaysAddToTheSlack(t *testing.T) {
	var slack CloseSlack
	now := env.Instant(time.Hour)
	slack.RecordTickDelay(time.Second, now)
	assert.Equal(t, MaxHandoffLimit, slack.GetHandoffLimit())
	now = now.Add(time.Second)
	slack.RecordTickDelay(time.Second, now)
	assert.Equal(t, protocol.HandoffDeadline-2*(maxTickDelay+TickInterval), slack.GetHandoffLimit())
	slack.RecordWaitingSockets(0, 0, now.Add(protocol.HandoffDeadline))
	assert.Equal(t, MaxHandoffLimit, slack.GetHandoffLimit())
}
