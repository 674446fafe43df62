package link

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// writeSampleInterval is the least time between two samples, and so the usual error of [Link.GetOldestUnreceivedTime].
const writeSampleInterval = 100 * time.Millisecond

// writeSamples has the times of a few writes that the peer has not reported as received, oldest first.
type writeSamples struct {
	times [8]env.Instant
	// messageCounts has the number of messages up to the end of each write. It wraps around.
	messageCounts [8]uint32
	length        uint8
}

func (s *writeSamples) recordWrite(messageCount uint32, now env.Instant) {
	if s.length == 0 || int(s.length) < len(s.times) && now.Sub(s.times[s.length-1]) >= writeSampleInterval {
		s.times[s.length] = now
		s.messageCounts[s.length] = messageCount
		s.length++
	}
}

func (s *writeSamples) recordReceipt(receivedCount uint32) {
	for s.length > 0 && int32(receivedCount-s.messageCounts[0]) >= 0 {
		copy(s.times[:], s.times[1:])
		copy(s.messageCounts[:], s.messageCounts[1:])
		s.length--
	}
}

// GetOldestUnreceivedTime returns the time of the oldest write that the peer has not reported as received, or zero.
// A healthy peer reports within its keepalive interval, however long it takes to handle the messages.
func (l *Link) GetOldestUnreceivedTime() env.Instant {
	if s := &l.receipts.samples; s.length > 0 {
		return s.times[0]
	}
	return 0
}
