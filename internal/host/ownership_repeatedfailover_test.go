package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

const evictionCount = 12

func (s *testStream) hasFailedHandler() bool {
	closes := s.listOutputs(protocol.OutputClose)
	return len(closes) > 0 && closes[len(closes)-1].Code == protocol.CloseHandlerFailed
}

func TestUnrelatedCrashesFailNoEvent(t *testing.T) {
	const killCount, editInterval = 12, 20 * time.Millisecond
	failedCount := 0
	for seed := range uint64(2) {
		c := newSeededCluster(t, seed)
		h := c.addHost(Config{})
		streams := c.addGateway().joinRooms(100, h)
		for range killCount {
			for range 1 + c.Rand().IntN(15) {
				c.RunFor(editInterval)
				for _, s := range streams {
					s.send("add")
				}
			}
			c.RunFor(time.Duration(c.Rand().Int64N(int64(editInterval / 5))))
			c.killHost(h)
			h = c.addHost(Config{})
			for _, s := range streams {
				s.isManual = true
				s.attachTo(h)
			}
		}
		for _, s := range streams {
			s.isManual = false
			if !s.isAttached {
				s.attachTo(h)
			}
			if s.waitForCommit(); s.hasFailedHandler() {
				failedCount++
			}
		}
	}
	require.Zero(t, failedCount)
}

func TestRepeatedFailoversBarelySlowABusyRoom(t *testing.T) {
	const backlogLength = 512
	for interval, maxCommitCount := range map[time.Duration]int{time.Second: 40, protocol.HandoffDeadline: 10} {
		c := newCluster(t)
		h := c.addHost(Config{})
		s := c.addGateway().join(testRoom, h)
		for range 5 {
			c.killHost(h)
			commitCount := c.interceptOperation(protocol.OpCommit, storetest.Execute)
			for index := range backlogLength {
				s.send(fmt.Sprint("add ", index))
			}
			h = c.addHost(Config{})
			s.waitForCommit()
			require.LessOrEqual(t, *commitCount, maxCommitCount)
			c.RunFor(interval)
			s.commit("add")
		}
	}
}

func TestEvictionsDuringSlowCommitsFailNoEvent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newSeededCluster(t, seed)
		h := c.addHost(Config{})
		streams := c.addGateway().joinRooms(20, h)
		c.store.Latency = time.Second
		for range evictionCount {
			c.killHost(h)
			h = c.addHost(Config{})
			for _, s := range streams {
				s.isManual = true
				s.send("add")
				s.attachTo(h)
			}
			c.waitUntil("a turn has started", func() bool { return int(h.application.turnCount.Load()) > 0 })
			// With even seeds, every turn is still waiting for its load.
			c.RunFor(time.Millisecond + time.Duration(c.Rand().Int64N(int64(c.store.Latency)*int64(1+3*(seed%2)))))
		}
		for _, s := range streams {
			s.waitForCommit()
			require.False(t, s.hasFailedHandler(), "seed %d", seed)
		}
	}
}

func TestEvictionsWhileNoWriteCommitsFailNoEvent(t *testing.T) {
	for _, latency := range []time.Duration{5 * time.Millisecond, time.Second} {
		c := newCluster(t)
		h := c.addHost(Config{})
		s := c.addGateway().join(testRoom, h)
		c.store.Latency, s.isManual = latency, true
		c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
			if len(request.Command.Batch.Writes) > 0 {
				return storetest.HoldRequest
			}
			return storetest.Execute
		}
		s.send("add")
		for range evictionCount {
			c.killHost(h)
			h = c.addHost(Config{})
			s.attachTo(h)
			c.waitUntil("the turn has returned", func() bool {
				return int(h.application.turnCount.Load()) > 0 && h.roomsByID[testRoom].activity.queue.Len() == 0
			})
			c.RunFor(time.Millisecond) // the link flushes
		}
		c.store.Resume()
		s.waitForCommit()
		require.False(t, s.hasFailedHandler(), "latency %v", latency)
	}
}
