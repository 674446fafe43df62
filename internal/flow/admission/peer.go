package admission

import (
	"container/list"
	"math"
)

// Peer is one queue's record of a host, shard or other resource on which tickets depend. It keeps a slow peer from
// collecting all of the queue's capacity: tickets beyond its limit are parked, and others pass them.
//
// A stalled peer has one admitted ticket at a time, its probe. A probe waits for capacity like any ticket but
// holds none, because it is unlikely to cause work. Any number of stalled peers therefore leave the queue's
// whole limit to the responsive ones, however often their clients retry.
//
// The zero value is responsive and has no limit.
type Peer struct {
	limit         int // in tickets, or zero
	admittedCount int
	isStalled     bool
	parked        list.List // of *Ticket
}

// GetLimit returns the value of the last [Queue.SetPeerLimit].
func (p *Peer) GetLimit() int { return p.limit }

// CountAdmitted returns the number of Admitted tickets that count against the peer.
func (p *Peer) CountAdmitted() int { return p.admittedCount }

// MarkStalled restricts the peer to probes until [Queue.MarkResponsive].
func (p *Peer) MarkStalled() { p.isStalled = true }

// IsStalled reports whether the peer is restricted to probes.
func (p *Peer) IsStalled() bool { return p.isStalled }

func (p *Peer) countFreeSlots() int {
	switch {
	case p.isStalled:
		return 1 - p.admittedCount
	case p.limit == 0:
		return math.MaxInt
	}
	return p.limit - p.admittedCount
}

// getRequirements returns the cost and the peers that the ticket would hold if it were admitted now.
func (t *Ticket[T]) getRequirements() (cost int, peers []*Peer) {
	for index, peer := range t.Peers {
		if peer.isStalled {
			return 0, t.Peers[index : index+1]
		}
	}
	return t.Cost, t.Peers
}

func findFullPeer(peers []*Peer) *Peer {
	for _, peer := range peers {
		if peer.countFreeSlots() <= 0 {
			return peer
		}
	}
	return nil
}
