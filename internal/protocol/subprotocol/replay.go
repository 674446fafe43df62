package subprotocol

import (
	"encoding/binary"
	"errors"
	"strconv"
)

// A replay continues a socket whose connection was lost, with the frames that its client has missed.
//
//	client                                    gateway
//	                                      <-- Welcome.Connection, if the room's type has a grace period
//	                                      <-- KindData and KindVolatile, with a KindPosition at the end of each write
//	        (the connection is lost)
//	upgrade with Parameters.Cursor        --> the room rebinds the socket
//	                                      <-- Welcome.Replayed, and one KindData with the missed frames
//	its messages above Welcome.Committed  -->
//
// The invariant is that a [Cursor] names exactly the frames that the client has handled. A welcome without Replayed
// belongs to a new socket, so a room can refuse any replay.

const (
	// CursorParameter has [Parameters.Cursor].
	CursorParameter = "roomd_cursor"
	// FeatureReplay says that the client keeps a [Cursor]. It requires [FeatureTransfer].
	FeatureReplay = "replay"
)

// Cursor follows the messages of one connection. The zero value is that of a connection that cannot be continued.
type Cursor struct {
	connection string
	position   []byte
	frameCount uint64 // since position
}

// NewCursor returns the cursor of the connection that begins with welcome.
func NewCursor(welcome *Welcome) Cursor { return Cursor{connection: welcome.Connection} }

// RecordMessage takes each message after the welcome.
func (c *Cursor) RecordMessage(message *Message) {
	switch message.Kind {
	case KindData:
		c.frameCount++
	case KindPosition:
		c.position, c.frameCount = append(c.position[:0], message.Payload...), 0
	}
}

// IsValid reports whether the connection has had a position.
func (c *Cursor) IsValid() bool { return c.connection != "" && len(c.position) > 0 }

// Encode returns [Parameters.Cursor], which is empty unless c is valid.
func (c *Cursor) Encode() string {
	if !c.IsValid() {
		return ""
	}
	return c.connection + "." + string(c.position) + "." + strconv.FormatUint(c.frameCount, 10)
}

// ReplayedFrame is an element of the message that follows [Welcome.Replayed].
type ReplayedFrame struct {
	Payload  []byte
	IsBinary bool
}

// ReplayedFrameOverhead is the size of a frame's header: 1 for binary or 0 for text, and the payload's size in 3 bytes, big-endian.
const ReplayedFrameOverhead = 4

const replayedSizeBitCount = 24

// Append appends the encoding of f, whose Payload must be below 16 MiB.
func (f ReplayedFrame) Append(buffer []byte) []byte {
	header := uint32(len(f.Payload))
	if f.IsBinary {
		header |= 1 << replayedSizeBitCount
	}
	return append(binary.BigEndian.AppendUint32(buffer, header), f.Payload...)
}

var errTruncatedReplay = errors.New(Name + ": the replay ends within a frame")

// DecodeReplay splits the Payload of the message that follows [Welcome.Replayed]. The frames alias payload.
func DecodeReplay(payload []byte) (frames []ReplayedFrame, err error) {
	for len(payload) > 0 {
		if len(payload) < ReplayedFrameOverhead {
			return nil, errTruncatedReplay
		}
		end := ReplayedFrameOverhead + int(binary.BigEndian.Uint32(payload)%(1<<replayedSizeBitCount))
		if len(payload) < end {
			return nil, errTruncatedReplay
		}
		frames = append(frames, ReplayedFrame{Payload: payload[ReplayedFrameOverhead:end:end], IsBinary: payload[0] != 0})
		payload = payload[end:]
	}
	return frames, nil
}
