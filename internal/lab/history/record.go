// Package history records what whiteboard clients sent and received, and checks
// the record against roomd's promises.
//
// The whiteboard numbers the edits of a room, so a history states its own serial
// order and no search is needed: [Room] verifies each record in constant
// amortized time, and forgets a version once every socket has passed it. The load
// generator runs one Room per room while it measures. [Checker] and [Check] run the
// same code on a complete history, and add a linearizability check that does not
// rely on the version numbers.
//
// A recorder must meet these conditions:
//   - A room is empty when its history begins, and all its sockets are recorded.
//   - The records of a room are in the order of one clock. A record of sending
//     precedes the write, and a record of receiving follows the read.
//   - Edits whose outcome is unknown at the same time differ in their [Change], and
//     an appended value is unique in its object.
//   - A socket sends nothing before its first snapshot.
package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Kind says what a [Record] describes, and which of its fields are used.
type Kind uint8

const (
	// KindDial begins a socket. IsSlowReader exempts it from the limit on pauses.
	// Detail may have the address of its gateway.
	KindDial Kind = iota + 1
	// KindSendEdit is an edit: ID, Change, Size.
	KindSendEdit
	// KindSendGet requests a snapshot: ID, Object.
	KindSendGet
	// KindSendCursor is a cursor. ID is its value, which increases on each socket.
	KindSendCursor
	// KindDisconnect ends a socket by the client's choice.
	KindDisconnect

	// KindSnapshot is a received snapshot: Object, Version, Epoch, Entries. The
	// first of a socket has the socket's own name in Peer, and later ones have an ID.
	KindSnapshot
	// KindAck is a received acknowledgment: ID, Version, Epoch.
	KindAck
	// KindUpdate is a received edit of another socket: Change, Version, Epoch.
	KindUpdate
	// KindCursor is a received cursor: Peer, and its value in ID.
	KindCursor
	// KindLeave is a received notice that Peer has closed.
	KindLeave
	// KindError is a received error or an undecodable frame: Detail.
	KindError
	// KindClose ends a socket, or a failed dial, against the client's will: Code, Detail.
	KindClose

	// KindEnd is the last record of a room. The recorder asserts that no fault was
	// active while it waited for the frames that are still missing.
	KindEnd
	// KindStaleDisk says that the store named by Detail restarted on an old, empty
	// or corrupt disk. It belongs to no room.
	KindStaleDisk
	// KindGatewayPause and KindGatewayResume enclose a time in which the gateway at the address in
	// Detail did not run. It does not count against the time limits of its sockets. They belong to no room.
	KindGatewayPause
	KindGatewayResume
	// KindPathDown and KindPathUp enclose a time in which the network between a socket and its gateway
	// provably failed. It began Age before the record, and does not count against the socket's time limits.
	KindPathDown
	KindPathUp
	// KindHandoffEnd is the gateway's message that the handoff to Epoch has ended.
	// Without it, a handoff lasts until the socket receives a version from the new owner.
	KindHandoffEnd
	// KindPathSample has the state of a waiting socket's TCP connection in Detail. It affects no verdict.
	KindPathSample
	// KindInputDelay and KindInputResume enclose a time in which the client's TCP still waited to retransmit, although
	// the network had recovered. It began Age before the record. A frame that the socket sent in that time counts as
	// sent at its end. The limits on all other waits of the socket apply as usual.
	KindInputDelay
	KindInputResume
	// KindArrival is the gateway's statement that the request ID had arrived Age after the end of the handoff to Epoch.
	// A recorder must omit it if the socket has echoed that epoch's message, which gives the request the longer limit.
	KindArrival
	// KindSharedDelay says that the round trips to all gateways' machines, of which there are at least three, have just taken
	// Age or longer. On a recorder whose machine lacks CPU time, three routes suffice, if they include the socket's own.
	// A wait gets the longest such delay in it added to its limit, if no other excuse is longer.
	KindSharedDelay
	// KindConnectionEnd is the last message of a gateway from which the socket moves, and KindTransfer the switch to the gateway
	// at the address in Detail. The socket stays the same for every rule, except that its time limits begin again at each.
	KindConnectionEnd
	KindTransfer
	// KindSuspend is a KindClose of a socket whose client has a cursor. A KindDisconnect follows if it gets no replay, and otherwise a
	// KindResume on the gateway at the address in Detail, ahead of the replayed frames. ID is the cursor that it sends again, or zero.
	KindSuspend
	KindResume
)

var kindNames = []string{
	"", "dial", "send-edit", "send-get", "send-cursor", "disconnect",
	"snapshot", "ack", "update", "cursor", "leave", "error", "close", "end", "stale-disk", "gateway-pause", "gateway-resume",
	"path-down", "path-up", "handoff-end", "path-sample", "input-delay", "input-resume", "arrival", "shared-delay",
	"connection-end", "transfer", "suspend", "resume",
}

func (k Kind) String() string { return kindNames[k] }

// IsPathEvent reports whether k describes the network, so that it does not end a room's silence.
func (k Kind) IsPathEvent() bool {
	return k == KindPathDown || k == KindPathUp || k == KindPathSample || k == KindInputDelay || k == KindInputResume || k == KindSharedDelay
}

// isGatewayMessage reports whether k is a message of the gateway, and no output of the room.
func (k Kind) isGatewayMessage() bool {
	return k == KindHandoffEnd || k == KindArrival || k == KindConnectionEnd || k == KindTransfer
}

// MarshalText implements [encoding.TextMarshaler].
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *Kind) UnmarshalText(text []byte) error {
	index := slices.Index(kindNames, string(text))
	if index <= 0 {
		return fmt.Errorf("kind %q is not one of %v", text, kindNames[1:])
	}
	*k = Kind(index)
	return nil
}

// Op is the operation of an edit.
type Op string

// The whiteboard's operations.
const (
	OpPut    Op = "put"
	OpDelete Op = "delete"
	OpAppend Op = "append"
)

// Digest stands for a JSON value. Zero means no value.
type Digest uint64

// ComputeDigest returns the digest of the JSON text value. It has 53 bits, so
// that every JSON parser reads it exactly.
func ComputeDigest(value []byte) Digest { return Digest(xxhash.Sum64(value)>>11 | 1) }

// Change is the content of an edit. The sender of an append leaves Key empty.
type Change struct {
	Op     Op     `json:"op,omitempty"`
	Object string `json:"object,omitempty"`
	Key    string `json:"key,omitempty"`
	Value  Digest `json:"value,omitempty"`
}

// toSent returns c as its sender wrote it.
func (c Change) toSent() Change {
	if c.Op == OpAppend {
		c.Key = ""
	}
	return c
}

// Record is one event at a client.
type Record struct {
	// Time is measured from any origin that the room's records share.
	Time time.Duration `json:"time_ns"`
	Room string        `json:"room,omitempty"`
	// Socket numbers the dials of a room. A client that reconnects has a new number.
	Socket       int                `json:"socket,omitempty"`
	Kind         Kind               `json:"kind"`
	IsSlowReader bool               `json:"slow_reader,omitempty"`
	Code         protocol.CloseCode `json:"code,omitempty"`
	// Size is that of an edit's value, in bytes.
	Size int32  `json:"size,omitempty"`
	ID   uint64 `json:"id,omitempty"`
	Change
	Version uint64            `json:"version,omitempty"`
	Epoch   protocol.Epoch    `json:"epoch,omitempty"`
	Entries map[string]Digest `json:"entries,omitempty"`
	// Peer is the server's name for a socket.
	Peer   string `json:"peer,omitempty"`
	Detail string `json:"detail,omitempty"`
	// RecorderStall is how long the recorder itself was too busy to read, since the
	// socket's previous frame with a version. It does not count against time limits.
	RecorderStall time.Duration `json:"recorder_stall_ns,omitempty"`
	// ReadDelay is how long a frame or close had been in the recorder's kernel at Time, at least. It can overlap RecorderStall.
	ReadDelay time.Duration `json:"read_delay_ns,omitempty"`
	// SocketStalls replaces the RecorderStall of a KindEnd for the sockets that it lists, by their numbers.
	SocketStalls map[int]time.Duration `json:"socket_stalls_ns,omitempty"`
	// TransferDuration is the time from a received frame's first bytes to its last, and
	// MaxTransferGap the longest interval in it without any. Both exclude RecorderStall.
	TransferDuration time.Duration `json:"transfer_ns,omitempty"`
	MaxTransferGap   time.Duration `json:"max_transfer_gap_ns,omitempty"`
	Age              time.Duration `json:"age_ns,omitempty"`
}

// HasVersion reports whether r is a received frame with the version and the epoch of a turn.
func (r *Record) HasVersion() bool { return r.Epoch != 0 && !r.Kind.isGatewayMessage() }
