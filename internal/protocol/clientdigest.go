package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// ClientDigest summarizes the clients of a set of sockets in constant space. Each socket
// contributes the hash of its client, which is not zero.
type ClientDigest struct {
	// Sum covers all sockets, and the other fields those that lag. They wrap around.
	Sum, LaggingSum, LaggingSquareSum uint64
}

func (d *ClientDigest) VisitFields(c *wire.Codec) {
	wire.Uint(c, &d.Sum)
	wire.Uint(c, &d.LaggingSum)
	wire.Uint(c, &d.LaggingSquareSum)
}

// AddSockets counts socketCount sockets of one client. A negative socketCount removes them.
func (d *ClientDigest) AddSockets(clientHash uint32, socketCount int) {
	d.Sum += uint64(socketCount) * uint64(clientHash)
}

// AddLaggingSockets is like [ClientDigest.AddSockets], for counted sockets that begin to lag.
func (d *ClientDigest) AddLaggingSockets(clientHash uint32, socketCount int) {
	sum := uint64(socketCount) * uint64(clientHash)
	d.LaggingSum += sum
	d.LaggingSquareSum += sum * uint64(clientHash)
}

// AddDigest counts the sockets of other.
func (d *ClientDigest) AddDigest(other ClientDigest) {
	d.Sum += other.Sum
	d.LaggingSum += other.LaggingSum
	d.LaggingSquareSum += other.LaggingSquareSum
}

// HasSoleLaggingClient reports whether the set has several clients, of which exactly one has lagging sockets.
func (d *ClientDigest) HasSoleLaggingClient(socketCount, laggingCount uint32) bool {
	// The lagging sockets' hashes all equal their mean if their variance is zero.
	mean := d.LaggingSum / uint64(max(laggingCount, 1))
	hasOneHash := mean != 0 && d.LaggingSum == mean*uint64(laggingCount) && d.LaggingSquareSum == mean*d.LaggingSum
	return hasOneHash && d.Sum != mean*uint64(socketCount)
}
