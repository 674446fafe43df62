package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// fixture is a policy in virtual time, with inputs that a test changes between runs.
type fixture struct {
	Policy
	now       env.Instant
	linkDelay time.Duration
	isOutlier bool
	// beforeUpdate may be nil.
	beforeUpdate func()
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / UpdateInterval {
		if f.beforeUpdate != nil {
			f.beforeUpdate()
		}
		f.now = f.now.Add(UpdateInterval)
		f.Update(f.now, Signals{LinkDelay: f.linkDelay, IsOutlier: f.isOutlier})
	}
}

// clientConn has one write, which is acknowledged at ackTime.
type clientConn struct {
	env.Conn
	now     *env.Instant
	ackTime env.Instant
}

func (c *clientConn) GetTCPStatus() env.TCPStatus {
	status := env.TCPStatus{WrittenBytes: 1}
	if *c.now >= c.ackTime {
		status.AckedBytes = 1
	}
	return status
}

// writeToClients writes byteCount bytes to each of several new clients, which acknowledge them after delays.
func (f *fixture) writeToClients(byteCount int, delays ...time.Duration) {
	for _, delay := range delays {
		f.RecordClientWrite(f.now, &clientConn{now: &f.now, ackTime: f.now.Add(delay)})
		f.RecordLargeRoomOutput(byteCount)
	}
}

func TestLevelRisesAtOnceAndFallsByOneStepPerHold(t *testing.T) {
	f := &fixture{linkDelay: 600 * time.Millisecond}
	f.runFor(signalCount * UpdateInterval)
	require.Equal(t, LevelTransferSessions, f.GetLevel())
	assert.Equal(t, time.Second, f.GetSpectatorInterval())

	f.linkDelay = 0
	for level := LevelTransferSessions; level > LevelNormal; level-- {
		f.runFor(levelHoldTime - UpdateInterval)
		require.Equal(t, level, f.GetLevel())
		f.runFor(UpdateInterval)
	}
	assert.Equal(t, LevelNormal, f.GetLevel())
	assert.InDelta(t, 600*time.Millisecond, f.GetSpectatorInterval(), float64(intervalStep))
	f.runFor(6 * time.Second)
	assert.Equal(t, levels[LevelNormal].spectatorInterval, f.GetSpectatorInterval())
}

func TestOnePauseChangesNoLevel(t *testing.T) {
	f := &fixture{linkDelay: 900 * time.Millisecond}
	f.runFor(500 * time.Millisecond)
	f.linkDelay = 0
	f.runFor(UpdateInterval)
	assert.Equal(t, LevelNormal, f.GetLevel())
}

func TestOnlyAnOutlierSendsClientsAway(t *testing.T) {
	f := &fixture{linkDelay: time.Second}
	f.runFor(time.Minute)
	assert.False(t, f.RefusesJoins() || f.CountAllowedTransfers(0) > 0)

	f.isOutlier = true
	f.runFor(UpdateInterval)
	assert.True(t, f.RefusesJoins() && f.CountAllowedTransfers(0) > 0)

	f.linkDelay = 0
	f.runFor(time.Minute)
	assert.True(t, f.RefusesJoins(), "during the rest of its hold")
	assert.False(t, f.CountAllowedTransfers(0) > 0)

	f.isOutlier = false
	f.runFor(UpdateInterval)
	assert.False(t, f.RefusesJoins())
}

func TestByteLimitNeedsLateLinksAndLateClients(t *testing.T) {
	const late = 2 * time.Second
	for name, test := range map[string]struct {
		linkDelay    time.Duration
		clientDelays []time.Duration
		expectsLimit bool
	}{
		"slow hosts":                      {late, []time.Duration{0, 0, 0}, false},
		"slow clients":                    {0, []time.Duration{late, late, late}, false},
		"slow hosts and two slow clients": {late, []time.Duration{late, 0, late}, false},
		"a queue on this machine":         {late, []time.Duration{late, late, late}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{linkDelay: test.linkDelay}
			f.beforeUpdate = func() { f.writeToClients(1000, test.clientDelays...) }
			f.runFor(5 * time.Second)
			assert.Equal(t, test.expectsLimit, f.IsLimitingBytes())
		})
	}
}

func TestByteLimitFollowsTheBandwidth(t *testing.T) {
	const demand = 1_000_000
	f, bandwidth := new(fixture), 0
	var queueEnd env.Instant
	f.beforeUpdate = func() {
		bytesPerSecond := demand
		if f.IsLimitingBytes() {
			bytesPerSecond = f.GetByteQuota(1)
			f.RecordLag(1, Lag{Added: time.Second, Wait: time.Second})
		}
		byteCount := bytesPerSecond / int(time.Second/UpdateInterval)
		queueEnd = max(queueEnd, f.now).Add(time.Duration(byteCount) * time.Second / time.Duration(bandwidth))
		f.linkDelay = queueEnd.Sub(f.now)
		f.writeToClients(byteCount/3, f.linkDelay, f.linkDelay, f.linkDelay)
	}
	for _, bandwidth = range []int{300_000, 900_000, 500_000} {
		f.runFor(5 * time.Second)
		total := 0
		for range 50 {
			f.runFor(UpdateInterval)
			total += f.GetByteQuota(1)
			require.Less(t, f.linkDelay, 500*time.Millisecond)
		}
		assert.InEpsilon(t, bandwidth, total/50, 0.1)
	}
}

func TestLagLimitsAreSpreadEvenly(t *testing.T) {
	for lag, expectedCount := range map[time.Duration]int{minLagLimit: 0, 7 * time.Second: 50, maxLagLimit: 100} {
		policy, closeCount := Policy{}, 0
		for id := range protocol.SocketID(100) {
			if policy.RecordLag(id+1, Lag{Added: lag, Wait: lag}) {
				closeCount++
			}
		}
		assert.InDelta(t, expectedCount, closeCount, 2, lag)
	}
}

func TestTransfersShareTheByteLimit(t *testing.T) {
	const backlogBytes, late = 30_000, 100 * time.Millisecond
	f := &fixture{linkDelay: time.Second, isOutlier: true}
	f.beforeUpdate = func() { f.writeToClients(100_000, 3*late, 3*late, 3*late) }
	f.runFor(3 * time.Second)
	require.True(t, f.IsLimitingBytes())

	var allowedBytes, usedBytes float64
	for range 50 {
		f.runFor(UpdateInterval)
		count := f.CountAllowedTransfers(backlogBytes)
		f.RecordTransfers(count, backlogBytes)
		allowedBytes += f.limiter.rate * UpdateInterval.Seconds()
		usedBytes += float64(count*backlogBytes) + float64(f.GetByteQuota(1))*UpdateInterval.Seconds()
	}
	assert.InEpsilon(t, allowedBytes, usedBytes, 0.05)
}

func TestLinksAreProbedWhileOnlyClientsAreLate(t *testing.T) {
	const late = 2 * time.Second
	for ackDelay, expectsLimit := range map[time.Duration]bool{40 * time.Millisecond: false, late: true} {
		f := new(fixture)
		f.runFor(UpdateInterval)
		require.Zero(t, f.CountNeededLinkWrites())
		f.beforeUpdate = func() {
			f.writeToClients(1000, late, late, late)
			for range f.CountNeededLinkWrites() {
				f.RecordLinkWrite(f.now, &clientConn{now: &f.now, ackTime: f.now.Add(ackDelay)})
			}
		}
		f.runFor(2 * UpdateInterval)
		assert.Equal(t, expectsLimit, f.IsLimitingBytes())
	}
}

func TestCongestionNeedsLateLinksAndLateClientsAndOutlastsTheQueue(t *testing.T) {
	const late = 2 * congestionDelay
	f, clientDelay := &fixture{linkDelay: late}, time.Duration(0)
	f.beforeUpdate = func() { f.writeToClients(1000, clientDelay, clientDelay, clientDelay) }
	f.runFor(time.Second)
	assert.False(t, f.IsMachineCongested(f.now), "slow hosts")

	f.linkDelay, clientDelay = 0, late
	f.runFor(time.Second)
	assert.False(t, f.IsMachineCongested(f.now), "slow clients")

	f.linkDelay = late
	f.runFor(UpdateInterval)
	assert.True(t, f.IsMachineCongested(f.now))

	f.linkDelay, clientDelay = 0, 0
	f.runFor(congestionHoldTime - UpdateInterval)
	assert.True(t, f.IsMachineCongested(f.now))
	f.runFor(UpdateInterval)
	assert.False(t, f.IsMachineCongested(f.now))
}

func TestNoTransferBeginsWhileTheQueueIsLong(t *testing.T) {
	f, clientDelay := &fixture{linkDelay: time.Second, isOutlier: true}, time.Second
	f.beforeUpdate = func() { f.writeToClients(1000, clientDelay, clientDelay, clientDelay) }
	f.runFor(time.Second)
	assert.Zero(t, f.CountAllowedTransfers(0))

	f.linkDelay, clientDelay = 0, 0
	f.runFor(UpdateInterval)
	assert.NotZero(t, f.CountAllowedTransfers(0))
}

func TestOneAcknowledgmentEndsTheDelayOfManyDeadClients(t *testing.T) {
	f := &fixture{linkDelay: 10 * time.Millisecond}
	f.beforeUpdate = func() { f.writeToClients(1000, time.Hour, time.Hour, time.Hour) }
	f.runFor(maxSampleCount * UpdateInterval)
	require.Greater(t, f.GetDelay(), 9*time.Second)

	f.beforeUpdate = func() { f.writeToClients(1000, 0) }
	f.runFor(UpdateInterval)
	assert.Equal(t, f.linkDelay, f.GetDelay())
}
