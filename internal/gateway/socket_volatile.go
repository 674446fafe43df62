package gateway

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A client resends its last volatile message after a transfer, because it cannot know whether that preceded the rebind.
// The old gateway can know, and then names the message in its [presenceSummary]. The invariant is that the
// new gateway discards only a first volatile message with the same payload, at the same position among the numbered ones.
//
// Suppose that a user has sent "typing" an hour ago, and nothing since. The room then does not get that again in a deploy.

// isResentVolatile takes each frame that would become an event.
func (s *socket) isResentVolatile(event *protocol.Event) bool {
	if !event.IsVolatile || s.session.transfer == transferUnsupported {
		return false
	}
	previousDigest, arrived := s.session.volatileDigest, s.session.arrival
	s.session.volatileDigest = 0
	if len(event.Tail) == 0 {
		s.session.volatileDigest = uint32(xxhash.Sum64(event.Payload) + s.frameCount)
	}
	if arrived == nil || !arrived.expectsResend {
		return false
	}
	arrived.expectsResend = false
	return previousDigest != 0 && previousDigest == s.session.volatileDigest
}

// getHandledVolatileDigest follows the room's rebind of the socket. It returns zero unless the socket's last volatile message preceded that.
func (s *socket) getHandledVolatileDigest() uint32 {
	isUnanswered := func(event retainedEvent) bool { return event.socket == s && event.IsVolatile }
	if s.hasDeferredFrame || s.stream.handledFrames.hasReplayedFrameOf(s.id) || s.inputBytes > 0 && slices.ContainsFunc(s.stream.events, isUnanswered) {
		return 0
	}
	return s.session.volatileDigest
}
