package roomd

import "github.com/mabrook-studio/roomd/internal/engine"

// SetPresence sets the frame that represents this socket, such as its cursor, until
// it closes. The frame reaches the same sockets as an [Object.Broadcast] of the object
// that the socket is connected to, including later ones and excluding itself.
//
// Presence is not stored and does not wait for the turn's commit. A newer value
// replaces an undelivered older one, and clients converge on the latest. Only the
// socket whose open or frame is being handled can set it.
func (s Socket) SetPresence(frame Frame) error {
	return engine.Socket(s).SetPresence(engine.Frame(frame))
}

// RelayPresence makes the socket's gateway handle the frames that relay selects, once the turn has
// committed. They cause no turn and no commit, and a hibernated room stays so. Frames that the gateway has
// already accepted still reach [Handler.OnFrame]. A later call replaces relay, and the zero value ends it.
//
// A relayed frame can overtake the socket's earlier frames. After the first one, a host's crash can lose the
// value of a [Socket.SetPresence]. Of a roomd.v1 client, only volatile frames are relayed.
func (s Socket) RelayPresence(relay PresenceRelay) error {
	return engine.Socket(s).RelayPresence(relay.toEngine())
}

// PresenceRelay selects the frames of a socket that its gateway handles without the room.
type PresenceRelay struct {
	// Match selects the frames that become the socket's presence, as they are.
	// One above [MaxPresenceSize] goes to [Handler.OnFrame] instead.
	Match FramePattern
	// JSONPrefix, unless empty, restricts Match, which must have one element, to the text frames
	// that continue with one valid JSON value and "}". It replaces that element, with the
	// [Socket.ID] between each two of its own. A client can then forge no other field.
	JSONPrefix []string
	// EndsWithJSON restricts Match to the binary frames that continue with one valid JSON value, and
	// whose first and last varints each state the size of the rest of the frame.
	EndsWithJSON bool
	// Discard selects, among the other frames, those that nobody receives.
	Discard FramePattern
	// Tag, unless empty, narrows the recipients to the sockets that have it.
	Tag string
	// Echo makes the socket itself a recipient, if it has Tag.
	Echo bool
	// Initial, unless empty, is the socket's presence until the first relayed frame. It is set as by
	// [Socket.SetPresence], and limited to Tag.
	Initial Frame
}

// FramePattern matches the frames that start with its elements, with one unsigned varint below 2^53, such as
// a length, between each two. A pattern of one element is a prefix, and an empty one matches nothing.
type FramePattern []string
