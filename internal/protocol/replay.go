package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// ReplayCursor says what a client received on a connection that it has lost. It needs [Format6].
//
// A resume with a cursor is a [Rebind] whose previous connection delivers nothing more. The OutputSend that follows the
// OutputRebind takes its part: it has every frame for the socket from the cursor to the rebind.
type ReplayCursor struct {
	Connection SocketKey
	// The client has all of its frames up to the output Seq, which its gateway received by Epoch, and the next FrameCount.
	Epoch      Epoch
	Seq        uint64
	FrameCount uint64
	// HasOwnValue says that the socket has a presence value. Only a gateway has this field.
	HasOwnValue bool
}

func (r *ReplayCursor) VisitFields(c *wire.Codec) {
	r.Connection.VisitFields(c)
	wire.Uint(c, &r.Epoch)
	wire.Uint(c, &r.Seq)
	wire.Uint(c, &r.FrameCount)
}

// ReplayState is the part of a [HostState] with which any owner continues a room's replays. It needs [Format6].
type ReplayState struct {
	// IsEnabled holds from the first socket that can resume until the room has no socket.
	IsEnabled bool
	// HasSuspendedSockets says that the room has sockets without a connection, so its output matters even without a stream.
	HasSuspendedSockets bool
	// Unicasts ends at the room's last output, unless that follows a later broadcast.
	Unicasts UnicastRange
}

func (s *ReplayState) visitEnabledFields(c *wire.Codec) {
	wire.Bool(c, &s.HasSuspendedSockets)
	wire.Uint(c, &s.Unicasts.StartSeq)
	wire.Uint(c, &s.Unicasts.EndSeq)
	wire.Uint(c, &s.Unicasts.Recipients)
}

// UnicastRange summarizes the outputs in (StartSeq, EndSeq], which include no broadcast. A client's cursor advances only with
// the outputs for its gateway, so that of an idle client is behind each later join. The range shows that it has missed nothing.
type UnicastRange struct {
	StartSeq, EndSeq uint64
	// Recipients has the sockets that were sent a frame, other than in the commit of their accept or rebind.
	Recipients SocketFilter
}

// EndAt returns the part of r that ends at seq. It is empty if r does not contain seq.
func (r UnicastRange) EndAt(seq uint64) UnicastRange {
	if seq <= r.StartSeq || seq > r.EndSeq {
		return UnicastRange{StartSeq: seq, EndSeq: seq}
	}
	r.EndSeq = seq
	return r
}

// SocketFilter is a Bloom filter of connections, with one bit for each.
type SocketFilter uint64

func getFilterBit(key SocketKey) SocketFilter {
	const goldenRatio = 0x9e3779b97f4a7c15
	return 1 << ((uint64(key.Gateway) + uint64(key.ID)) * goldenRatio >> 58)
}

// AddSocket adds key to f.
func (f *SocketFilter) AddSocket(key SocketKey) { *f |= getFilterBit(key) }

// MayContain is true for every key that was added, and for some others.
func (f SocketFilter) MayContain(key SocketKey) bool { return f&getFilterBit(key) != 0 }
