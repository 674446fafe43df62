package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// AbsentStore describes the last known process of a store that has replicas and is not connected to the sender.
// Stores pass it on, so that a node which starts later can tell an announced stop from a crash.
type AbsentStore struct {
	ID               NodeID
	Incarnation      Incarnation
	HasAnnouncedStop bool
}

func (s *AbsentStore) VisitFields(c *wire.Codec) {
	wire.String(c, &s.ID)
	wire.Fixed64(c, &s.Incarnation)
	wire.Bool(c, &s.HasAnnouncedStop)
}

// RefutesStop reports whether s is a process of store that announced no stop, and may have followed incarnation.
func (s AbsentStore) RefutesStop(store NodeID, incarnation Incarnation) bool {
	return s.ID == store && s.Incarnation != incarnation && !s.HasAnnouncedStop
}
