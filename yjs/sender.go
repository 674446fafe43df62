package yjs

import (
	"cmp"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// maxBroadcastSize is the size above which each socket streams an update at its own pace.
	maxBroadcastSize = 256 << 10
	// minSharedSize is the size from which sockets share one copy of a segment.
	minSharedSize = 1 << 10
	// sendOverhead is about what a message adds to a turn, beyond its prefix and payload.
	sendOverhead = 48
)

// framing says what precedes each message of a socket.
type framing uint8

const (
	framingYWebsocket framing = iota // nothing
	framingHocuspocus                // the document's name
	framingSession                   // the name and an ID of the socket's own, with Hocuspocus's sessionAwareness
	framingCount
)

// A socket gets the tag of its framing once it has been sent the document.
var framingTags = [framingCount]string{"yjs:y", "yjs:h", "yjs:s"}

// sender frames messages for the sockets of a document.
type sender struct {
	prefixes [framingSession]message.Prefix
	// isUsed is false only if no socket has the framing's tag.
	isUsed [framingCount]bool
	// parts holds copies of the segments of the largest payload, by their first byte's address.
	parts map[*byte]roomd.Part
	// revokedSubjects is the document's pendingRevocations. Their sockets get no message, although they are still open.
	revokedSubjects map[string]bool
}

func getDocumentName(object roomd.Object) string { return cmp.Or(object.Name(), object.RoomID()) }

func newSender(object roomd.Object, revokedSubjects map[string]bool) (*sender, error) {
	s := &sender{revokedSubjects: revokedSubjects}
	s.prefixes[framingHocuspocus] = message.Prefix(lib0.AppendBytes(nil, getDocumentName(object)))
	return s, s.findUsedFramings(object)
}

func (s *sender) findUsedFramings(object roomd.Object) (err error) {
	for f, tag := range framingTags {
		if s.isUsed[f], err = hasSocket(object, tag); err != nil {
			return err
		}
	}
	return nil
}

// hasSeveralPrefixes reports whether no single frame can serve all sockets.
func (s *sender) hasSeveralPrefixes() bool {
	return s.isUsed[framingSession] || s.isUsed[framingYWebsocket] && s.isUsed[framingHocuspocus]
}

func hasSocket(object roomd.Object, tag string) (bool, error) {
	for _, err := range object.ListSockets(tag) {
		return true, err
	}
	return false, nil
}

func (s *sender) clearCache() { s.parts = nil }

// encodeParts returns the payload for u. Its runs are immutable, so a run that is in s.parts
// is not copied again.
func (s *sender) encodeParts(u update.Update) (payload []roomd.Part) {
	previous := s.parts
	s.parts = make(map[*byte]roomd.Part, len(previous))
	segments, unsharedSize := u.EncodeSegments(), 0
	for _, segment := range segments {
		if len(segment) < minSharedSize {
			unsharedSize += len(segment)
		}
	}
	unshared := make([]byte, 0, unsharedSize)
	for _, segment := range segments {
		if len(segment) < minSharedSize {
			unshared = append(unshared, segment...)
			continue
		}
		part, isShared := previous[&segment[0]]
		if !isShared {
			part = roomd.BinaryPart(segment)
		}
		s.parts[&segment[0]] = part
		payload, unshared = append(payload, roomd.BinaryPart(unshared), part), unshared[:0]
	}
	if len(s.parts) < len(previous) {
		s.parts = previous
	}
	return append(payload, roomd.BinaryPart(unshared))
}

// broadcastMessage sends to the sockets of first and of the later framings.
func (s *sender) broadcastMessage(object roomd.Object, first framing, except roomd.Socket, messageType message.Type, payload []byte) (err error) {
	for f := first; f < framingCount && err == nil; f++ {
		switch {
		case !s.isUsed[f]:
		case f == framingSession || len(payload) > maxBroadcastSize || len(s.revokedSubjects) > 0:
			parts := []roomd.Part{roomd.BinaryPart(payload)}
			err = visitClients(object, framingTags[f], func(c client) error {
				if c.Socket == except || s.revokedSubjects[c.Subject()] {
					return nil
				}
				return sendSharedParts(c.Socket, c.addHeader(messageType, parts))
			})
		default:
			recipients := roomd.Recipients{Tags: framingTags[f : f+1], Except: except}
			err = object.BroadcastTo(recipients, roomd.Binary(s.prefixes[f].Encode(messageType, payload)))
		}
	}
	return err
}

func (s *sender) broadcastUpdate(object roomd.Object, except roomd.Socket, changes update.Update) error {
	return s.broadcastMessage(object, framingYWebsocket, except, message.Update, changes.Encode())
}

func (s *sender) broadcastAwareness(object roomd.Object, entry message.AwarenessEntry) error {
	return s.broadcastMessage(object, framingYWebsocket, roomd.Socket{}, message.Awareness, entry.Encode())
}

func sendSharedParts(socket roomd.Socket, parts []roomd.Part) error {
	converted := make([]engine.Part, len(parts))
	for index, part := range parts {
		converted[index] = engine.Part(part)
	}
	return engine.Socket(socket).SendSharedParts(converted)
}
