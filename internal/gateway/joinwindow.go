package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	slowJoinLatency = protocol.HandoffDeadline / 2
	// It takes slow joins in 20 rooms to shrink a window from its maximum to its minimum.
	minJoinWindow      = 4
	maxJoinWindow      = 1024
	joinWindowFactor   = 0.75
	joinWindowIncrease = 0.25
	// joinWindowLifetime is how long a window applies after a slow or refused join.
	joinWindowLifetime = 10 * time.Second
)

// joinWindow limits how many rooms of one shard have uncommitted open events, once joins
// are slow. A join that times out costs as much as one that succeeds, and its client retries.
type joinWindow struct {
	streamCount int
	size        float64
	expiryTime  env.Instant
}

func (w *worker) getJoinWindow(room protocol.RoomID) *joinWindow {
	shard := room.Shard(max(w.view.DataShardCount(), 1))
	if w.joinWindows[shard] == nil {
		w.joinWindows[shard] = new(joinWindow)
	}
	return w.joinWindows[shard]
}

// admitToJoinWindow always admits a join that can share its room's commit with a pending one.
func (w *worker) admitToJoinWindow(room protocol.RoomID) bool {
	window, st, now := w.getJoinWindow(room), w.streamsByRoom[room], w.loop.Now()
	if now >= window.expiryTime || float64(window.streamCount) < window.size || st != nil && st.pendingOpenCount > 0 {
		return true
	}
	window.expiryTime = now.Add(joinWindowLifetime)
	return false
}

// countPendingOpens adds delta to the stream's open events, which end by a commit or a timeout.
func (st *stream) countPendingOpens(delta int) {
	if st.pendingOpenCount == 0 {
		st.joinWindow.streamCount++
	}
	if st.pendingOpenCount += delta; st.pendingOpenCount == 0 {
		now := st.worker.loop.Now()
		st.joinWindow.removeStream(now.Sub(st.lastProgress), now)
	}
}

func (j *joinWindow) removeStream(latency time.Duration, now env.Instant) {
	if now >= j.expiryTime {
		j.size = maxJoinWindow
	}
	switch {
	case latency < slowJoinLatency:
		j.size = min(j.size+joinWindowIncrease, maxJoinWindow)
	case j.streamCount >= minJoinWindow: // fewer slow rooms say nothing about their shard
		j.size = max(j.size*joinWindowFactor, minJoinWindow)
		j.expiryTime = now.Add(joinWindowLifetime)
	}
	j.streamCount--
}
