package node

import "github.com/mabrook-studio/roomd/internal/protocol"

// StopState is a node's progress through [StopGuard.RequestStop]. It never decreases.
type StopState uint8

// The states.
const (
	StopNotRequested StopState = iota
	StopRequested
	StopGranted
)

// CanStayFor reports whether node self, which is in state s, can promise to keep running when node other stops.
// Of two nodes that request a stop, the lower ID goes first, so they never count on each other.
func (s StopState) CanStayFor(self, other protocol.NodeID) bool {
	return s == StopNotRequested || s == StopRequested && other < self
}
