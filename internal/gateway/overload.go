package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// While hosts are overloaded, the controller has gateways refuse a share of the work that
// can be retried later: joins, ends of streams and redials. Open sockets are not affected.

const (
	// Refused work is retried within retrySpread. Throttling extends that up to
	// maxRetrySpread, because a refusal costs a gateway about as much as a join.
	retrySpread    = 5 * time.Second
	maxRetrySpread = 15 * time.Second
)

func (w *worker) isHostThrottled(host protocol.Incarnation) bool {
	return w.throttles.Cluster > 0 || w.throttles.FindHost(host) > 0
}

// drawRetryDelay returns when a refused attempt should be repeated.
func (w *worker) drawRetryDelay() time.Duration {
	return time.Duration(w.loop.Rand().Int64N(int64(min(w.throttles.Cluster.ExtendDelay(retrySpread), maxRetrySpread))))
}

func (h *hostLink) drawRedialDelay() time.Duration {
	w := h.worker
	delay := w.throttles.Cluster.ExtendDelay(w.drawBackoff(h.failureCount, maxRetryDelay))
	return min(w.throttles.FindHost(h.incarnation).ExtendDelay(delay), retrySpread)
}

// applyThrottles reports whether it has postponed the stream's end, or refused its joins, instead of an attach to host.
func (st *stream) applyThrottles(host *hostLink, now env.Instant) bool {
	w := st.worker
	isRefused := w.throttles.FindHost(host.incarnation).DrawRefusal(w.loop.Rand())
	switch {
	case st.isEnding && (isRefused || w.throttles.Cluster.DrawRefusal(w.loop.Rand())):
		st.retryAt = now.Add(w.drawRetryDelay())
	case !isRefused || st.watermark > 0 || len(st.requests) > 0:
		return false
	case st.attempt == st.redirectCount && !st.hasPredecessor:
		st.discard(refuseJoins) // no room knows the stream, and its end would cost the host a commit
	default:
		st.abort(refuseJoins)
	}
	return true
}
