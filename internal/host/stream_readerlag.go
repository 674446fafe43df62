package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// minLaggingSockets keeps a single slow reader from throttling a room, even if it is the only socket.
	minLaggingSockets = 2
	// floodBytesPerSecond is the rate of output, summed over a room's lagging sockets, above which the room floods them.
	floodBytesPerSecond = 1 << 20
	// floodBurstDuration is how far ahead of that rate the output may be.
	floodBurstDuration = 250 * time.Millisecond
	// maxFloodHoldDuration bounds how long a flood still counts after its last output.
	maxFloodHoldDuration = time.Second
	// frameOverheadBytes is the cost of a frame beyond its payload.
	frameOverheadBytes = 64
	// A throttled room takes an event every throttledIntervalMilliseconds, however many gateways
	// it has. That progress keeps their stall timeouts from closing the sockets.
	throttledIntervalMilliseconds = 10
	maxEventIntervalMilliseconds  = 1000
)

// floodThrottle decides whether a room's senders wait for its readers. Only the host can
// decide: the input of one gateway, whose own sockets may keep up, produces output for all of them.
//
// Invariant: the room is throttled only while most of its sockets lag and its output for them exceeds floodBytesPerSecond.
// The first condition alone cannot tell a flood from clients that have stopped reading.
//
// Suppose that two of three sockets stop reading, and the third sends 1,000 edits of 200 bytes per second. That is half
// of the rate, so it is not slowed, and the two close at their output limit. If 300 readers lag behind those edits, it is.
type floodThrottle struct {
	// drainTime is when the output for lagging sockets would have left at floodBytesPerSecond.
	drainTime          env.Instant
	hasLaggingMajority bool
	isActive           bool // as of the last decideThrottling
}

func (f *floodThrottle) addOutput(byteCount int, now env.Instant) {
	duration := time.Duration(byteCount) * (time.Second / floodBytesPerSecond)
	f.drainTime = min(max(f.drainTime, now).Add(duration), now.Add(floodBurstDuration+maxFloodHoldDuration))
}

// decideThrottling updates isActive, and reports whether a throttling has begun.
func (f *floodThrottle) decideThrottling(now env.Instant) (hasBegun bool) {
	wasActive := f.isActive
	f.isActive = f.hasLaggingMajority && f.drainTime.Sub(now) > floodBurstDuration
	return f.isActive && !wasActive
}

// recordReaderLag takes a gateway's report of its lagging sockets.
func (s *stream) recordReaderLag(message *protocol.Events) {
	r := s.room
	s.socketCount, s.laggingCount = message.SocketCount, message.LaggingSocketCount
	s.clientDigest = message.Clients
	if s.laggingCount > 0 || r.throttle.hasLaggingMajority {
		r.throttle.hasLaggingMajority = r.streams.hasLaggingMajority()
	}
}

// updateThrottle counts the outputs that the stream is about to be sent.
func (s *stream) updateThrottle(outputs []protocol.Output) {
	r := s.room
	if s.laggingCount == 0 && !r.throttle.isActive {
		return
	}
	now := r.host.loop.Now()
	r.throttle.addOutput(estimateLaggingBytes(outputs, int(s.laggingCount)), now)
	if r.throttle.decideThrottling(now) {
		r.host.metrics.throttlings.Inc()
	}
}

// estimateLaggingBytes returns an upper bound of what outputs add to the queues of laggingCount sockets.
func estimateLaggingBytes(outputs []protocol.Output, laggingCount int) (byteCount int) {
	for index := range outputs {
		output := &outputs[index]
		frameBytes := len(output.Payload) + frameOverheadBytes
		if output.Kind == protocol.OutputBroadcast {
			byteCount += frameBytes * laggingCount
		} else if output.Kind == protocol.OutputSend && laggingCount > 0 {
			byteCount += frameBytes
		}
	}
	return byteCount
}

// getEventIntervalMilliseconds returns the stream's credit.
func (s *stream) getEventIntervalMilliseconds() (interval uint32) {
	if r := s.room; r.throttle.isActive {
		interval = uint32(min(throttledIntervalMilliseconds*len(r.streams), maxEventIntervalMilliseconds))
	}
	return max(interval, uint32(s.sender.GetEventInterval().Milliseconds()))
}
