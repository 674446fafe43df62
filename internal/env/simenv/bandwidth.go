package simenv

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// Bandwidth limits each direction of a machine's network interface. All connections share one queue.
type Bandwidth struct {
	BytesPerSecond int
	// WriteOverhead bytes are added to each write, and HandshakeOverhead bytes to a connection's first.
	WriteOverhead, HandshakeOverhead int
}

// transmitQueue is one direction of an interface.
type transmitQueue struct {
	Bandwidth
	idleTime  env.Instant
	byteCount int
}

// ShareInterface gives machine the limit that [Network.SetBandwidth] sets for name, together with all other machines of that name.
func (n *Network) ShareInterface(machine, name string) { n.interfaces[machine] = name }

func (n *Network) getInterface(machine string) string { return cmp.Or(n.interfaces[machine], machine) }

// CountSentBytes returns what machine has sent since [Network.SetBandwidth], with the overheads.
func (n *Network) CountSentBytes(machine string) int { return n.queues[route{from: machine}].byteCount }

// SetBandwidth limits the traffic of machine from now on.
func (n *Network) SetBandwidth(machine string, bandwidth Bandwidth) {
	n.queues[route{from: machine}] = &transmitQueue{Bandwidth: bandwidth}
	n.queues[route{to: machine}] = &transmitQueue{Bandwidth: bandwidth}
}

// SetSharedBandwidth limits the sum of both directions, as a network stack that is short of CPU time does.
func (n *Network) SetSharedBandwidth(machine string, bandwidth Bandwidth) {
	n.SetBandwidth(machine, bandwidth)
	n.queues[route{to: machine}] = n.queues[route{from: machine}]
}

// SetRouteBandwidth limits what machine from sends to machine to.
func (n *Network) SetRouteBandwidth(from, to string, bandwidth Bandwidth) {
	n.queues[route{from, to}] = &transmitQueue{Bandwidth: bandwidth}
}

// queueWrite returns when a write of size bytes has passed the interfaces at both ends of r. It joins
// all queues at once. If it reserved the receiver for a later time, one congested sender would block all its peers.
func (n *Network) queueWrite(r route, size int, isFirst bool) env.Instant {
	now := n.world.Now()
	if len(n.queues) == 0 {
		return now
	}
	endTime := now
	for _, key := range [...]route{{from: n.getInterface(r.from)}, r, {to: n.getInterface(r.to)}} {
		if q := n.queues[key]; q != nil {
			byteCount := size + q.WriteOverhead
			if isFirst {
				byteCount += q.HandshakeOverhead
			}
			q.idleTime = max(now, q.idleTime).Add(time.Duration(byteCount) * time.Second / time.Duration(q.BytesPerSecond))
			endTime = max(endTime, q.idleTime)
			q.byteCount += byteCount
		}
	}
	return endTime
}
