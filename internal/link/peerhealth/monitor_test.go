package peerhealth

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// testMonitor has peers whose round trips range from 1 to 81 ms.
type testMonitor struct {
	Monitor
	random    *rand.Rand
	peerCount int
}

func newTestMonitor(peerCount int) *testMonitor {
	m := &testMonitor{random: rand.New(rand.NewPCG(1, 1)), peerCount: peerCount}
	m.runWindows(1, 0, 0, 0)
	return m
}

// runWindows adds delay and lossShare to the first faultyCount peers, and returns the last summary.
func (m *testMonitor) runWindows(windowCount, faultyCount int, delay time.Duration, lossShare float64) (health protocol.LinkHealth) {
	for range windowCount {
		for index := range m.peerCount {
			sample := Sample{RoundTrip: time.Duration(1+index%3*40) * time.Millisecond, Segments: [2]env.SegmentCounts{{Sent: 500}, {Sent: 50}}}
			if index < faultyCount {
				sample.RoundTrip += delay
				sample.Segments[1].Lost = uint32(50*lossShare + m.random.Float64())
			}
			m.AddSample(protocol.Identity{Node: protocol.NodeID(fmt.Sprint("peer-", index))}, sample)
		}
		health = m.EndWindow()
	}
	return health
}

func TestDistanceIsNoDelay(t *testing.T) {
	assert.Zero(t, newTestMonitor(9).runWindows(10, 0, 0, 0))
}

func TestFaultOfMostLinksIsTypicalForAsLongAsItLasts(t *testing.T) {
	m := newTestMonitor(9)
	for _, windowCount := range []int{2, 10_000} {
		health := m.runWindows(windowCount, 7, 40*time.Millisecond, 0.05)
		assert.Equal(t, 40*time.Millisecond, health.Typical.Delay)
		assert.InDelta(t, 35, health.Typical.LossPermille, 15)
		assert.Empty(t, health.Outliers)
	}
	assert.Zero(t, m.runWindows(2, 0, 0, 0))
}

func TestPeersThatConnectDuringAFaultDoNotHideIt(t *testing.T) {
	m := newTestMonitor(3)
	m.runWindows(1, 3, 40*time.Millisecond, 0)
	m.peerCount = 20
	assert.Equal(t, 40*time.Millisecond, m.runWindows(10, 20, 40*time.Millisecond, 0).Typical.Delay)
}

func TestWindowWithoutSamplesKeepsTheDelay(t *testing.T) {
	m := newTestMonitor(3)
	m.runWindows(1, 3, time.Second, 0)
	assert.Equal(t, time.Second, m.EndWindow().Typical.Delay)
}

func TestLastingFaultOfFewLinksNamesTheirPeers(t *testing.T) {
	for delay, lossShare := range map[time.Duration]float64{40 * time.Millisecond: 0, 0: 0.1} {
		m := newTestMonitor(9)
		assert.Zero(t, m.runWindows(minReportedScore-1, 1, delay, lossShare))
		health := m.runWindows(2, 1, delay, lossShare)
		assert.Zero(t, health.Typical)
		if assert.Len(t, health.Outliers, 1) {
			assert.EqualValues(t, "peer-0", health.Outliers[0].Peer)
		}
		assert.Zero(t, m.runWindows(2, 0, 0, 0))
	}
}

func TestOutliersAndEstimatesAreBounded(t *testing.T) {
	m := newTestMonitor(100)
	assert.Len(t, m.runWindows(10, 40, time.Second, 0).Outliers, maxOutlierCount)
	m.peerCount = 1
	m.runWindows(maxIdleWindowCount+1, 0, 0, 0)
	assert.Len(t, m.estimates, 1)
}

func TestRoundTripExcludesTheHoldTimeAndTheClockOffset(t *testing.T) {
	const offset, oneWay = env.Instant(time.Hour), 3 * time.Millisecond
	for holdTime, expected := range map[time.Duration]time.Duration{0: 2 * oneWay, time.Second: 2 * oneWay, time.Minute: 0} {
		var first, second Prober
		now := env.Instant(1)
		request := first.BuildProbe(now, env.SegmentCounts{})
		assert.Zero(t, second.HandleProbe(offset+now.Add(oneWay), 0, &request))
		now = now.Add(oneWay + holdTime)
		echo := second.BuildProbe(offset+now, env.SegmentCounts{})
		assert.Equal(t, expected, first.HandleProbe(now.Add(oneWay), 0, &echo).RoundTrip)
		assert.Zero(t, second.BuildProbe(offset+now, env.SegmentCounts{}).EchoedSentAt, "a probe is echoed once")
	}
}

func TestTotalsMayWrapAroundOrFall(t *testing.T) {
	total := uint32(math.MaxUint32 - 1)
	assert.EqualValues(t, 5, advanceTotal(&total, 3))
	assert.Zero(t, advanceTotal(&total, 2))
	assert.EqualValues(t, 1, advanceTotal(&total, 4))
}

func BenchmarkWindow(b *testing.B) {
	for _, peerCount := range []int{10, 1000} {
		b.Run(fmt.Sprint(peerCount, "-peers"), func(b *testing.B) {
			m := newTestMonitor(peerCount)
			for b.Loop() {
				m.runWindows(1, 0, 0, 0)
			}
		})
	}
}
