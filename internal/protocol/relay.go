package protocol

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// MinRelayedVersion is the lowest [PresenceValue.Version] that a gateway assigns by itself.
// It exceeds every event's number, so a frame that was still on its way to the room cannot replace a relayed one.
const MinRelayedVersion = 1 << 48

// IsRelayed reports whether the gateway of v.Source set v, so that no event stands for it.
func (v *PresenceValue) IsRelayed() bool { return v.Version >= MinRelayedVersion }

// Relay tells a gateway which frames of a socket are no events. It sends those that become the
// socket's presence in [Events.Presence], which the host passes on without a turn or a commit.
type Relay struct {
	// A frame matches a pattern if it starts with its elements, with a varint between each two.
	Match, Discard []string
	// Scope is the [PresenceValue.Scope] of the values.
	Scope string
	// Echo says that the socket receives its own presence.
	Echo bool
	// HasDeparture says that the host needs the latest value even if no other gateway does.
	HasDeparture bool
	// JSONPrefix, unless empty, requires a text frame of Match[0], one JSON value and "}". It
	// replaces Match[0], with the socket's name between each two of its elements.
	JSONPrefix []string
	// EndsWithJSON requires a binary frame in which one JSON value follows Match, whose
	// first and last varints each state the size of the rest of the frame.
	EndsWithJSON bool
	// Repetition is a pattern whose last varint identifies an author. A frame that would be an event is discarded if
	// a presence value in Scope has the same author.
	Repetition []string
}

func (r *Relay) VisitFields(c *wire.Codec) {
	wire.ListFunc(c, &r.Match, wire.String)
	wire.ListFunc(c, &r.Discard, wire.String)
	wire.String(c, &r.Scope)
	wire.BoolPair(c, &r.Echo, &r.HasDeparture)
	wire.ListFunc(c, &r.JSONPrefix, wire.String)
	wire.Bool(c, &r.EndsWithJSON)
	if c.HasMoreIf(len(r.Repetition) > 0) {
		wire.ListFunc(c, &r.Repetition, wire.String)
	}
}

// FrameClass says what a gateway does with a frame.
type FrameClass uint8

const (
	FrameEvent FrameClass = iota
	FramePresence
	FrameDiscarded
)

// ClassifyFrame accepts a nil receiver, for a socket without a relay.
func (r *Relay) ClassifyFrame(payload []byte, isBinary bool) FrameClass {
	if r == nil {
		return FrameEvent
	}
	switch match, isMatch := matchPattern(r.Match, payload); {
	case !isMatch:
		if _, isDiscarded := matchPattern(r.Discard, payload); isDiscarded {
			return FrameDiscarded
		}
	case len(payload) > MaxPresenceSize:
	case len(r.JSONPrefix) > 0 && (isBinary || !r.hasJSONValue(match.rest)):
	case r.EndsWithJSON && (!isBinary || !match.hasSizes || !utf8.Valid(match.rest) || !isRelayableJSON(match.rest)):
	default:
		return FramePresence
	}
	return FrameEvent
}

// FindAuthor returns the last varint of Repetition, if payload matches that. It accepts a nil receiver.
func (r *Relay) FindAuthor(payload []byte) (author uint64, isFound bool) {
	if r == nil {
		return 0, false
	}
	match, isMatch := matchPattern(r.Repetition, payload)
	return match.lastVarint, isMatch
}

// IsValueOf reports whether value makes a frame of author a repetition.
func (r *Relay) IsValueOf(value *PresenceValue, author uint64) bool {
	valueAuthor, isFound := r.FindAuthor(value.Payload)
	return isFound && valueAuthor == author && value.Scope == r.Scope
}

func (r *Relay) hasJSONValue(rest []byte) bool {
	const maxSocketNameSize = 3 * 17
	value, isClosed := bytes.CutSuffix(rest, []byte("}"))
	size := len(value)
	for _, literal := range r.JSONPrefix {
		size += len(literal) + maxSocketNameSize
	}
	return isClosed && size <= MaxPresenceSize && isRelayableJSON(value)
}

// maxRelayedJSONDepth bounds the nesting of a value, which its recipients traverse recursively.
const maxRelayedJSONDepth = 1000

func isRelayableJSON(value []byte) bool {
	depth, isInString := 0, false
	for index := 0; index < len(value) && depth <= maxRelayedJSONDepth; index++ {
		switch character := value[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[' || character == '{':
			depth++
		case character == ']' || character == '}':
			depth--
		}
	}
	return depth == 0 && json.Valid(value)
}

// AppendPresence appends the presence for a payload of class FramePresence.
func (r *Relay) AppendPresence(buffer, payload []byte, socket SocketKey, stream StreamID) []byte {
	if len(r.JSONPrefix) == 0 {
		return append(buffer, payload...)
	}
	buffer = append(buffer, r.JSONPrefix[0]...)
	for _, literal := range r.JSONPrefix[1:] {
		buffer = append(AppendSocketName(buffer, socket, stream), literal...)
	}
	return append(buffer, payload[len(r.Match[0]):]...)
}

// maxPatternVarint is the largest integer that a JavaScript recipient can decode.
const maxPatternVarint = 1<<53 - 1

type patternMatch struct {
	rest []byte
	// hasSizes says that the first and last varints each equal the number of bytes after them.
	hasSizes   bool
	lastVarint uint64
}

func matchPattern(pattern []string, payload []byte) (match patternMatch, isMatch bool) {
	isFirstSize, isLastSize := true, true
	for index, literal := range pattern {
		if index > 0 {
			value, size := binary.Uvarint(payload)
			if size <= 0 || value > maxPatternVarint {
				return match, false
			}
			payload = payload[size:]
			match.lastVarint = value
			isLastSize = value == uint64(len(payload))
			if index == 1 {
				isFirstSize = isLastSize
			}
		}
		if len(payload) < len(literal) || string(payload[:len(literal)]) != literal {
			return match, false
		}
		payload = payload[len(literal):]
	}
	return patternMatch{payload, isFirstSize && isLastSize, match.lastVarint}, len(pattern) > 0
}
