package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// A socket lags once its queued output exceeds 1/lagDivisor of Config.SocketOutputLimit. The
// rest of the limit is for the output of the events that all gateways have already sent.
const lagDivisor = 8

// eventThrottle spaces a stream's events while the room's output outruns most of its readers.
// The waiting events fill the input limits, which push back on the senders.
type eventThrottle struct {
	interval time.Duration
	nextTime env.Instant
}

// updateLag must follow each flush of the socket, after which only a blocked one has queued output.
func (s *socket) updateLag() {
	st := s.stream
	if isLagging := s.getQueuedBytes() > st.worker.config.SocketOutputLimit/lagDivisor; isLagging != s.isLagging {
		if s.isLagging = isLagging; isLagging {
			st.laggingCount++
		} else {
			st.laggingCount--
		}
		st.hasLagChanged = true
		st.queueSend()
	}
}

// setEventInterval applies [protocol.Outputs.EventIntervalMilliseconds]. A new owner has yet to hear
// from the other gateways, so it cannot end the throttling before it has committed an event.
func (st *stream) setEventInterval(interval time.Duration) {
	switch {
	case interval > 0 && st.throttle == nil:
		st.throttle = &eventThrottle{interval: interval}
	case interval > 0:
		st.throttle.interval = interval
	case st.throttle != nil && st.pausedSince == 0:
		st.throttle = nil
		st.queueSend()
	}
}

// isThrottled exempts the events that must commit within the handoff deadline.
func (st *stream) isThrottled() bool {
	return st.throttle != nil && st.worker.loop.Now() < st.throttle.nextTime && st.watermark+uint64(st.sentCount) >= st.replayEndSeq
}

func (st *stream) recordSentEvent() {
	if t := st.throttle; t != nil {
		t.nextTime = st.worker.loop.Now().Add(t.interval)
		st.startTicking()
	}
}
