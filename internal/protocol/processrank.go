package protocol

import (
	"cmp"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// ProcessRank orders the processes that run with one store's ID. The zero value is that of an unknown process.
type ProcessRank struct {
	Number uint64
	// Session is that of [PeerHeartbeat]. It orders two processes that have chosen the same number.
	Session uint64
}

// IsBelow reports whether a process with rank other replaces one with rank r.
func (r ProcessRank) IsBelow(other ProcessRank) bool {
	return cmp.Or(cmp.Compare(r.Number, other.Number), cmp.Compare(r.Session, other.Session)) < 0
}

// StoreRank is the highest rank that is known of a store.
type StoreRank struct {
	Store NodeID
	Rank  ProcessRank
}

func (s *StoreRank) VisitFields(c *wire.Codec) {
	wire.String(c, &s.Store)
	wire.Fixed64(c, &s.Rank.Number)
	wire.Fixed64(c, &s.Rank.Session)
}

// RankAnnouncement is the first message in each direction of a control or data link between two stores.
// The sender's own rank applies to its later messages on that link. A store of 0.5.0 sends none.
type RankAnnouncement struct {
	Ranks []StoreRank
}

func (*RankAnnouncement) Type() MessageType { return TypeRankAnnouncement }

func (m *RankAnnouncement) VisitFields(c *wire.Codec) { wire.List(c, &m.Ranks) }
