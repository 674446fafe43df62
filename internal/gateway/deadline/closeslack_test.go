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

// findFirstClose returns when a loop with 16,000 sockets would close one, after all of them have lost their owner.
// countWaiting returns how many still wait at an age of that loss. The result is zero if none ever closes.
func findFirstClose(countWaiting func(age time.Duration) int) time.Duration {
	slack, lossTime := CloseSlack{MachineLoopCount: 5}, env.Instant(time.Hour)
	for age := time.Duration(0); countWaiting(age) > 0; age += TickInterval {
		slack.RecordWaitingSockets(countWaiting(age), 16_000, lossTime.Add(age))
		if age >= slack.GetIdleLimit() {
			return age
		}
	}
	return 0
}

func TestTakeoverThatWillEndInTimeClosesNoSocket(t *testing.T) {
	assert.Zero(t, findFirstClose(func(age time.Duration) int { return 16_000 - 12*max(int(age.Milliseconds())-550, 0) }))
}

func TestTakeoverThatIsTooSlowOrHasStoppedLeavesTimeToClose(t *testing.T) {
	for name, countWaiting := range map[string]func(time.Duration) int{
		"slow":    func(age time.Duration) int { return 16_000 - int(age.Milliseconds()) },
		"stopped": func(age time.Duration) int { return max(16_000-12*int(age.Milliseconds()), 10_000) },
		"stopped beside a deploy": func(age time.Duration) int {
			return 10_000 + 200*(int(age/TickInterval)%2)
		},
	} {
		assert.Equal(t, MinHandoffLimit, findFirstClose(countWaiting), name)
	}
}

func TestClosesDoNotCountAsProgressOfATakeover(t *testing.T) {
	var slack CloseSlack
	now := env.Instant(time.Hour)
	slack.RecordWaitingSockets(20_000, 100_000, now)
	slack.RecordTimeout(10_000, now.Add(-protocol.HandoffDeadline))
	slack.RecordWaitingSockets(10_000, 100_000, now.Add(200*time.Millisecond))
	assert.Equal(t, MaxHandoffLimit-10_000*CloseDuration, slack.GetHandoffLimit())
}

func TestTicksAreRarerOnlyWhileManyStreamsWaitAndNoneCloses(t *testing.T) {
	var slack CloseSlack
	now := env.Instant(time.Hour)
	assert.Equal(t, TickInterval, slack.GetTickInterval(20_000, now), "no socket waits for an owner")
	slack.RecordWaitingSockets(20_000, 20_000, now)
	assert.Equal(t, TickInterval, slack.GetTickInterval(1, now), "one large room")
	assert.Equal(t, maxTickInterval, slack.GetTickInterval(20_000, now))
	slack.RecordTimeout(1, now)
	assert.Equal(t, TickInterval, slack.GetTickInterval(20_000, now))
}
