package client

import (
	"context"
	"sync/atomic"
	"time"
)

const checksPerTimeout = 6

// livenessMonitor detects a silent connection. It counts timer ticks during reads, so
// neither a slow callback nor a pause of this process is mistaken for silence.
//
// A slow upload does look like silence, because a ping waits behind it in the network's buffers. Each
// timeout therefore doubles that of the next connection, until all that was pending at its start is known to have arrived.
type livenessMonitor struct {
	isReading      atomic.Bool
	idleCheckCount atomic.Int32
	timeoutCount   atomic.Int32
}

func (m *livenessMonitor) resetTimeout() { m.timeoutCount.Store(0) }

// Write records received bytes, so a large message that makes progress is not silence.
func (m *livenessMonitor) Write(data []byte) (int, error) {
	m.idleCheckCount.Store(0)
	return len(data), nil
}

// waitForTimeout returns after a silence of timeout, or when ctx ends. It signals pings after half of timeout.
func (m *livenessMonitor) waitForTimeout(ctx context.Context, timeout time.Duration, pings chan<- struct{}) error {
	m.idleCheckCount.Store(0)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(timeout / checksPerTimeout):
		}
		if !m.isReading.Load() {
			continue
		}
		switch count := m.idleCheckCount.Add(1); {
		case count == checksPerTimeout/2:
			sendSignal(pings)
		case count >= checksPerTimeout<<m.timeoutCount.Load():
			m.timeoutCount.Add(1)
			return errLivenessTimeout
		}
	}
}
