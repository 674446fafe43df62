package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gammazero/deque"
	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestCreditsBoundASharedQueueAndLimitOnlyFastSenders(t *testing.T) {
	const capacityPerStep, step, stepCount = 2, time.Millisecond, 60_000
	type sender struct {
		credit                  Credit
		creditBalance           CreditBalance
		waitingCount, sentCount int
	}
	type event struct {
		sender   *sender
		sendTime env.Instant
	}
	var queue deque.Deque[event]
	senders, servedCount, maxLatency := make([]sender, 11), 0, time.Duration(0)
	for index := range stepCount {
		now := env.Instant(1).Add(time.Duration(index) * step)
		for number := range senders {
			s := &senders[number]
			if number > 0 && index%2 == 0 || index%100 == 0 {
				s.waitingCount++
			}
			for ; s.waitingCount > 0 && s.sentCount < protocol.StreamWindowEvents && s.creditBalance.CanSend(now); s.waitingCount-- {
				s.creditBalance.RecordEvent(now)
				s.sentCount++
				queue.PushBack(event{s, now})
			}
		}
		for range min(capacityPerStep, queue.Len()) {
			served := queue.PopFront()
			served.sender.credit.AddSample(now.Sub(served.sendTime), step/capacityPerStep, now)
			served.sender.creditBalance.SetInterval(served.sender.credit.GetInterval())
			served.sender.sentCount--
			servedCount++
			if index > stepCount/2 {
				maxLatency = max(maxLatency, now.Sub(served.sendTime))
			}
		}
	}
	assert.Less(t, maxLatency, time.Second)
	assert.Greater(t, servedCount, capacityPerStep*stepCount*9/10)
	assert.LessOrEqual(t, senders[0].waitingCount, 1)
}

func TestCreditBoundsTheQueueOfASlowReceiver(t *testing.T) {
	const sendInterval, turnDuration = 10, 40 // in milliseconds
	var (
		credit        Credit
		creditBalance CreditBalance
		sendTimes     deque.Deque[env.Instant]
		maxLatency    time.Duration
	)
	waitingCount, servedCount := 0, 0
	for index := range 60_000 {
		now := env.Instant(1).Add(time.Duration(index) * time.Millisecond)
		if index%sendInterval == 0 {
			waitingCount++
		}
		for ; waitingCount > 0 && creditBalance.CanSend(now); waitingCount-- {
			creditBalance.RecordEvent(now)
			sendTimes.PushBack(now)
		}
		if index%turnDuration == 0 && sendTimes.Len() > 0 {
			latency := now.Sub(sendTimes.PopFront())
			credit.AddSample(latency, turnDuration*time.Millisecond, now)
			creditBalance.SetInterval(credit.GetInterval())
			maxLatency = max(maxLatency, latency)
			servedCount++
		}
	}
	assert.Less(t, maxLatency, protocol.HandoffDeadline)
	assert.Greater(t, servedCount, 60_000/turnDuration*9/10)
}

func TestCreditIgnoresALongPathAndABurst(t *testing.T) {
	var credit Credit
	for index := range 1000 {
		latency := 3 * TargetDelay / 2
		if index%10 > 0 {
			latency = time.Minute
		}
		credit.AddSample(latency, 0, env.Instant(1).Add(time.Duration(index)*10*time.Millisecond))
		assert.Zero(t, credit.GetInterval())
	}
}

func TestCreditBalanceDoublesPerPeriodAfterALimit(t *testing.T) {
	var creditBalance CreditBalance
	now := env.Instant(1)
	countEvents := func() (count int) {
		for now = now.Add(TargetDelay); count < 1000 && creditBalance.CanSend(now); count++ {
			creditBalance.RecordEvent(now)
		}
		return count
	}
	creditBalance.SetInterval(8 * time.Millisecond)
	assert.Equal(t, []int{12, 12}, []int{countEvents(), countEvents()})
	creditBalance.SetInterval(0)
	assert.Equal(t, []int{25, 50, 100, 1000}, []int{countEvents(), countEvents(), countEvents(), countEvents()})
}

func TestBackoffDoublesUpToItsMaximum(t *testing.T) {
	backoff, random := Backoff{Min: time.Second, Max: 5 * time.Second}, rand.New(rand.NewPCG(1, 1))
	for failureCount, expected := range map[int]time.Duration{0: 0, 1: time.Second, 3: 4 * time.Second, 4: 5 * time.Second, 1000: 5 * time.Second} {
		assert.InDelta(t, expected*3/4, backoff.DrawDelay(failureCount, random), float64(expected/4))
	}
	for previous, expected := range map[time.Duration]time.Duration{0: time.Second, time.Second: 2 * time.Second, 4 * time.Second: 5 * time.Second} {
		assert.Equal(t, expected, backoff.DoubleDelay(previous))
	}
}
