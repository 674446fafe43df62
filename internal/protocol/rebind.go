package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// CloseReasonTransferRefused is the reason with which a room closes a new connection whose socket it does not have.
const CloseReasonTransferRefused = "transfer refused: the session is not on that connection"

// CloseRebound is the Code of the OutputClose that ends a connection whose socket stays open. No Close frame has it.
const CloseRebound CloseCode = 1

const (
	// versionBitCount bits hold any [PresenceValue.Version], which is below twice [MinRelayedVersion].
	versionBitCount = 49
	// MaxRebindCount bounds [Rebind.Count], so that it fits in the rank of a presence value.
	MaxRebindCount = 1<<(64-versionBitCount) - 1
)

// Rebind moves a socket from one connection to another. It is the Payload of an OutputRebind.
//
// A [SocketKey] names a connection, so the events and outputs of the two never mix. One turn emits, in this order:
//
//  1. For the previous connection, an OutputClose with [CloseRebound] and the session's frame count.
//  2. For the new one, the OutputRebind, the missed frames if it has a Cursor, and then the socket's tags and its relay.
//
// The invariant is that each other output of the room either precedes all of these or follows them, so exactly one of the two
// gateways delivers it to the socket. They are committed together, and a later owner replays them like any other output.
// The socket's presence value stays where it is, under the key of its first connection.
//
// Suppose that a socket moves from gateway A to B and back, and that a frame or the close of its first connection
// arrives late. The third connection has a new SocketID, so that event finds no socket.
type Rebind struct {
	// Origin and OriginStream are those of the socket's first connection, and give its name.
	Origin       SocketKey
	OriginStream StreamID
	// Count numbers the socket's rebinds from 1.
	Count uint16
	// Epoch is that of the rebind's turn, and of its welcome. A later owner may deliver it, followed by more output of that epoch.
	Epoch Epoch
	// CanReplay is like that of an OutputAccept.
	CanReplay bool
	// Cursor is nil for a transfer.
	Cursor *ReplayCursor
}

func (r *Rebind) VisitFields(c *wire.Codec) {
	r.Origin.VisitFields(c)
	wire.Uint(c, &r.OriginStream)
	wire.Uint(c, &r.Count)
	wire.Uint(c, &r.Epoch)
	if c.HasMoreIf(r.CanReplay) {
		wire.Bool(c, &r.CanReplay)
		wire.Optional(c, &r.Cursor)
	}
}
