package roomd

import (
	"iter"

	"github.com/mabrook-studio/roomd/internal/engine"
)

// Socket is a handle to a WebSocket. The connection is held by a gateway, and its
// tags and attachment are stored, so all three survive hibernation, moves and host
// crashes. The handle is valid for one turn, like an [Object]: to refer to a socket
// later, keep its ID and call [Object.GetSocket].
type Socket engine.Socket

// ID returns an identifier that no other socket ever has. It consists of
// hexadecimal digits and hyphens, and is not a secret.
func (s Socket) ID() string { return engine.Socket(s).ID() }

// Subject returns the [Request.Subject] that the socket was opened with.
func (s Socket) Subject() string { return engine.Socket(s).Subject() }

// MayHavePresence is false, in [Handler.OnClose], if no client has received a presence value of this socket.
// A large room can then omit the broadcast that removes its cursor. It is true whenever that is uncertain,
// as when the room has closed the socket, or its gateway has crashed.
func (s Socket) MayHavePresence() bool { return engine.Socket(s).MayHavePresence() }

// Send sends frame once the turn has committed. Any frame that a client receives
// therefore acknowledges the writes that preceded it.
//
// A frame above 128 KiB is kept only in the host's memory. If the host crashes before the gateway
// has it, the socket closes with code 1013, unless the turn was read-only and can be repeated.
func (s Socket) Send(frame Frame) error { return engine.Socket(s).Send(engine.Frame(frame)) }

// SendParts is like [Socket.Send] for the concatenation of parts, which is a binary
// frame if any part is binary. The parts of a large frame are neither copied nor
// read, so thousands of sockets can share one encoding of a snapshot.
func (s Socket) SendParts(parts ...Part) error {
	return engine.Socket(s).SendParts(convertParts(parts)...)
}

// Close closes the socket after the frames that were sent to it. Its remaining
// frames are discarded, and [Handler.OnClose] runs at the end of the current turn.
// code is in 1000-1003, 1007-1013 or 3000-4999, and reason is truncated to 123
// bytes. Closing a closed socket has no effect.
func (s Socket) Close(code int, reason string) error {
	return engine.Socket(s).Close(code, reason)
}

// GetAttachment returns a copy of the data last given to [Socket.SetAttachment],
// which is initially empty.
func (s Socket) GetAttachment() ([]byte, error) { return engine.Socket(s).GetAttachment() }

// SetAttachment stores a copy of data with the socket, until the socket closes.
func (s Socket) SetAttachment(data []byte) error { return engine.Socket(s).SetAttachment(data) }

// GetTags returns the socket's tags, sorted.
func (s Socket) GetTags() ([]string, error) { return engine.Socket(s).GetTags() }

// SetTags replaces the socket's tags, by which [Object.BroadcastTo] and
// [Object.ListSockets] select sockets. A tag must not be empty.
func (s Socket) SetTags(tags ...string) error { return engine.Socket(s).SetTags(tags...) }

// GetSocket returns the object's open socket (see [Object.Broadcast]) with the
// given [Socket.ID], or [ErrNotFound].
func (o Object) GetSocket(id string) (Socket, error) {
	socket, err := engine.Object(o).GetSocket(id)
	return Socket(socket), err
}

// ListSockets iterates over the object's open sockets (see [Object.Broadcast]) that
// have tag, or over all of them if tag is empty. An error is the last element.
// Within [Type.Migrate], it includes the closed sockets that await [Handler.OnClose].
func (o Object) ListSockets(tag string) iter.Seq2[Socket, error] {
	return convertSequence(engine.Object(o).ListSockets(tag), func(socket engine.Socket) Socket { return Socket(socket) })
}

// ListSocketsOfSubject is like [Object.ListSockets], for the sockets whose [Socket.Subject] is subject.
// It reads all sockets of the object.
func (o Object) ListSocketsOfSubject(subject string) iter.Seq2[Socket, error] {
	sockets := engine.Object(o).ListSocketsOfSubject(subject)
	return convertSequence(sockets, func(socket engine.Socket) Socket { return Socket(socket) })
}

// Recipients narrows a broadcast. The zero value selects every socket of the object.
type Recipients struct {
	// Tags, unless empty, selects the sockets that have at least one of them.
	Tags []string
	// Except, unless zero, is excluded.
	Except Socket
}

// Broadcast sends frame to the object's sockets once the turn has committed. An
// object's sockets are those addressed to it or to one of its descendants, so the
// root's are all sockets of the room. Those of a Yjs document below it do not get frame.
// Gateways do the fan-out: the cost to the room does not depend on the number of sockets.
func (o Object) Broadcast(frame Frame) error {
	return engine.Object(o).Broadcast(engine.Frame(frame))
}

// BroadcastExcept is like [Object.Broadcast], and omits one socket.
func (o Object) BroadcastExcept(except Socket, frame Frame) error {
	return engine.Object(o).BroadcastExcept(engine.Socket(except), engine.Frame(frame))
}

// BroadcastTo is like [Object.Broadcast], for the selected sockets.
func (o Object) BroadcastTo(recipients Recipients, frame Frame) error {
	return engine.Object(o).BroadcastTo(recipients.toEngine(), engine.Frame(frame))
}
