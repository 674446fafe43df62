package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// While hosts are overloaded, the controller has gateways refuse a share of the work that
// can be retried later: joins, ends of streams and redials. Open sockets are not affected.

const (
	// Refused work is retried within retrySpread. Throttling extends that up to
	// maxRetrySpread, because a refusal costs a gateway about as much as a join.
	retrySpread    = 5 * time.Second
	maxRetrySpread = 15 * time.Second
)

// drawRefusal reports whether one attempt is refused.
func (w *worker) drawRefusal() bool { return w.throttle.DrawRefusal(w.loop.Rand()) }

// drawRetryDelay returns when a refused attempt should be repeated.
func (w *worker) drawRetryDelay() time.Duration {
	return time.Duration(w.loop.Rand().Int64N(int64(min(w.throttle.ExtendDelay(retrySpread), maxRetrySpread))))
}

// postponeEndIfThrottled reports whether the stream's end must wait for a later attempt.
func (st *stream) postponeEndIfThrottled(now env.Instant) bool {
	if !st.isEnding || !st.worker.drawRefusal() {
		return false
	}
	st.retryAt = now.Add(st.worker.drawRetryDelay())
	return true
}
