package protocol

import "time"

// Limits that more than one role enforces or relies on. Sizes are in bytes.
const (
	// MaxRoomIDSize bounds a RoomID, type included.
	MaxRoomIDSize = 320
	// MaxFrameSize is the highest frame size limit that a gateway can be given,
	// and the largest payload that crosses a link in one piece.
	MaxFrameSize = 4 << 20
	// MaxPayloadSize is the highest [TypeSettings.MaxMessageSize].
	MaxPayloadSize = 128 << 20
	// MaxInlineSendSize is the largest payload for a single socket that is stored
	// in the outbox. A larger one travels as a [Blob].
	MaxInlineSendSize = 128 << 10
	// MaxTurnSize bounds the writes and inline outputs of one turn.
	MaxTurnSize = 16 << 20
	// MaxPresenceSize bounds a presence value.
	MaxPresenceSize = 4 << 10
	// MaxBlobChunkSize bounds [BlobRead.Length].
	MaxBlobChunkSize = 256 << 10
)

// Flow control from gateway to host. A gateway sends a further event only while
// the events that it has sent and that no watermark or HandledSeq covers are below all three
// windows. Advancing either therefore returns credit.
const (
	StreamWindowEvents = 256
	StreamWindowBytes  = 512 << 10
	LinkWindowBytes    = 16 << 20
	// MaxHandledBytes and MaxHandledEvents bound the events between a stream's watermark and its [Outputs.HandledSeq].
	MaxHandledBytes  = 16 << 10
	MaxHandledEvents = StreamWindowEvents / 2
)

const (
	// HandoffDeadline is how long delivery may pause for a stream without a confirmed owner,
	// or for a frame that overlaps a handoff. By then the gateway has closed the sockets that waited.
	HandoffDeadline = 2 * time.Second
	// MaxReplayEvents bounds the events after an attach that commit without delay.
	MaxReplayEvents = 64
	// StallTimeout bounds the age of an accepted frame of an open socket, and a gateway's lag behind a room's output.
	StallTimeout = 10 * time.Second
	// BurstWriteCount is the number of writes to an idle room's sockets that a gateway makes without pacing.
	BurstWriteCount = 64
	// MinPresenceInterval separates the writes that only a busy room's presence needs, in a host and again in a gateway.
	// It is just below the period of a client that sends at 30 Hz. See journal/presence-budget.md.
	MinPresenceInterval = 30 * time.Millisecond
	// MaxPresenceDelay is how long presence waits to share a write at full CPU pressure, in a host and again in a gateway.
	MaxPresenceDelay = 50 * time.Millisecond
)

// CloseCode is a WebSocket close status.
type CloseCode uint16

// The close codes that the runtime uses. CloseNoStatus and CloseAbnormal appear
// only in close events, never in a Close frame.
const (
	CloseNormal          CloseCode = 1000
	CloseProtocolError   CloseCode = 1002
	CloseNoStatus        CloseCode = 1005
	CloseAbnormal        CloseCode = 1006
	CloseInvalidUTF8     CloseCode = 1007
	ClosePolicyViolation CloseCode = 1008
	CloseFrameTooLarge   CloseCode = 1009
	CloseHandlerFailed   CloseCode = 1011
	CloseGatewayDraining CloseCode = 1012
	CloseTryAgainLater   CloseCode = 1013
)

// CloseReasonCommitted is a reason that a client can put in its Close frame, and that no room can send. Its echo
// therefore confirms that all earlier messages of the socket have committed.
const CloseReasonCommitted = "roomd: committed"
