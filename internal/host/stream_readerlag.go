package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// While most of a room's sockets lag, a turn is also charged for the time that they need to read its output. Only the
// host can do that: the input of one gateway, whose own sockets may keep up, produces output for all of them.
//
// The invariant is that the charge depends on the output per socket, and not on how many sockets lag. A slow
// reader therefore gains nothing from further sockets. It cannot slow a stream that adds nothing to its output.
//
// Suppose that Alice imports 400 KiB/s, and her room's two readers take 100 KiB/s. Whenever both are 1 MiB behind,
// her gateway's credit falls, so she proceeds at their pace. If Bob joins and keeps up, she is no longer slowed, and the two close.

const (
	// minLaggingSockets keeps a single slow reader from throttling a room, even if it is the only socket.
	minLaggingSockets = 2
	// floodBytesPerSecond is the output per socket that a room keeps, however slowly its lagging sockets read.
	floodBytesPerSecond = 1 << 20
	// A room that waits for its readers keeps pacedBytesPerSecond, and an event every pacedEventInterval.
	// That progress keeps the stall timeouts of its gateways from closing the senders.
	pacedBytesPerSecond = 64 << 10
	pacedEventInterval  = 10 * time.Millisecond
	// floodBurstDuration is how far ahead of those rates a stream may be.
	floodBurstDuration = 250 * time.Millisecond
	// maxFloodInterval bounds the time between a stream's events, and how long a flood counts after its last output.
	maxFloodInterval = time.Second
	// frameOverheadBytes is the cost of a frame beyond its payload.
	frameOverheadBytes = 64
	// readerQueryInterval is the least time between two surveys of a stream.
	readerQueryInterval = 250 * time.Millisecond
)

// readerState says what a room's lagging sockets mean for its senders.
type readerState uint8

const (
	// readersCurrent means that most sockets keep up. The others close at their output limit.
	readersCurrent readerState = iota
	// readersLagging means that most sockets lag, but they have stopped reading or another client keeps up.
	readersLagging
	// readersAwaited means that most sockets lag and read, and that no client besides a sender keeps up.
	readersAwaited
)

// floodAccount is the part of a stream that exists only in a room whose sockets have lagged.
type floodAccount struct {
	survey        protocol.ReaderSurvey
	nextQueryTime env.Instant
	// drainTime is when the lagging sockets will have read the output of the stream's turns.
	drainTime env.Instant
	// lastCharge is that of the stream's last event.
	lastCharge time.Duration
}

func (s *stream) ensureFloodAccount() *floodAccount {
	if s.flood == nil {
		s.flood = new(floodAccount)
	}
	return s.flood
}

// recordReaderLag takes a gateway's report of its lagging sockets.
func (s *stream) recordReaderLag(message *protocol.Events) {
	s.socketCount, s.laggingCount = message.SocketCount, message.LaggingSocketCount
	s.clientDigest = message.Clients
	if r := s.room; s.laggingCount > 0 || r.readers != readersCurrent {
		r.readers = r.streams.classifyReaders()
	}
}

func (s *stream) recordReaderSurvey(survey *protocol.ReaderSurvey) {
	s.ensureFloodAccount().survey = *survey
	s.room.readers = s.room.streams.classifyReaders()
}

// queryReadersIfDue must precede each message with output.
func (s *stream) queryReadersIfDue() {
	if s.room.readers == readersCurrent {
		return
	}
	if account, now := s.ensureFloodAccount(), s.room.host.loop.Now(); now >= account.nextQueryTime {
		account.nextQueryTime = now.Add(readerQueryInterval)
		s.link.Send(&protocol.ReaderQuery{StreamHeader: s.buildHeader()})
	}
}

// chargeOutputs divides the outputs of a batch among its events, by their sizes. The streams that flood share the room's rate equally.
func (r *room) chargeOutputs(events []*queuedEvent, outputs []protocol.Output) {
	if r.readers == readersCurrent {
		return
	}
	outputBytes, inputBytes := r.streams.estimateLaggingBytes(outputs), 0
	if outputBytes == 0 {
		return
	}
	for _, event := range events {
		inputBytes += event.Input.Size()
	}
	now := r.host.loop.Now()
	floodingCount := max(1, r.streams.countFlooding(now))
	for _, event := range events {
		if event.Source == nil {
			continue
		}
		readTime := r.readers.getReadTime(outputBytes * event.Input.Size() / inputBytes)
		if event.Source.ensureFloodAccount().addCharge(readTime*time.Duration(floodingCount), now) {
			r.host.metrics.throttlings.Inc()
		}
	}
}

// getReadTime returns the time that an event is charged for byteCount bytes of output per socket.
func (state readerState) getReadTime(byteCount int) time.Duration {
	if state == readersAwaited {
		return max(time.Duration(byteCount)*(time.Second/pacedBytesPerSecond), pacedEventInterval)
	}
	return time.Duration(byteCount) * (time.Second / floodBytesPerSecond)
}

// addCharge reports whether a throttling has begun.
func (a *floodAccount) addCharge(charge time.Duration, now env.Instant) (hasBegun bool) {
	wasThrottled := a.isThrottled(now)
	a.drainTime = min(max(a.drainTime, now).Add(charge), now.Add(floodBurstDuration+maxFloodInterval))
	a.lastCharge = charge
	return a.isThrottled(now) && !wasThrottled
}

func (a *floodAccount) isThrottled(now env.Instant) bool {
	return a.drainTime.Sub(now) > floodBurstDuration
}

// getEventIntervalMilliseconds returns the stream's credit.
func (s *stream) getEventIntervalMilliseconds() uint32 {
	interval := s.sender.GetEventInterval()
	if r := s.room; r.readers != readersCurrent && s.flood != nil && s.flood.isThrottled(r.host.loop.Now()) {
		interval = max(interval, min(s.flood.lastCharge.Truncate(time.Millisecond)+time.Millisecond, maxFloodInterval))
	}
	return uint32(interval.Milliseconds())
}
