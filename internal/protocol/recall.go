package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// Recall asks a host to discard a stream's events that have not begun to run, so that the gateway can send them in
// another order. The gateway sends no event until it has the [Recalled], or until the attempt ends.
//
// A number must never denote two events that can both run. The gateway therefore recalls no event that it has sent in an attempt
// without [Attached]. Every other copy is on this host or on an earlier owner, which is fenced.
// If the answer is lost, the next attempt sends them under their old numbers.
type Recall struct {
	Stream StreamID
	// AfterSeq is the last event that must keep its number.
	AfterSeq uint64
}

func (*Recall) Type() MessageType { return TypeRecall }

func (m *Recall) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Stream)
	wire.Uint(c, &m.AfterSeq)
}

// Recalled answers a [Recall] at once, or if the running turn is of the same stream, at its end.
type Recalled struct {
	StreamHeader
	// FirstSeq is the first number that the gateway may assign anew, or zero if there is none.
	FirstSeq uint64
	// RunningSocket is the sender of the turn that the Recall waited for, or zero if that was no event of the stream.
	RunningSocket SocketID
}

func (*Recalled) Type() MessageType { return TypeRecalled }

func (m *Recalled) VisitFields(c *wire.Codec) {
	m.StreamHeader.VisitFields(c)
	wire.Uint(c, &m.FirstSeq)
	wire.Uint(c, &m.RunningSocket)
}
