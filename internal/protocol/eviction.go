package protocol

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Eviction records that a node left the view without having asked to, and that its ID has not rejoined.
// Only the status uses it. It is part of the view so that it outlasts the controller that observed it.
type Eviction struct {
	// Member is the node's registration, without its room types.
	Member Member
	// Time is in Unix milliseconds.
	Time int64
}

func (e *Eviction) VisitFields(c *wire.Codec) {
	e.Member.VisitFields(c)
	wire.Int(c, &e.Time)
}

func (d *ViewDelta) applyEvictions(base []Eviction) []Eviction {
	if len(d.ClearedEvictions)+len(d.Evictions) == 0 {
		return base
	}
	evictions := slices.DeleteFunc(slices.Clone(base), func(e Eviction) bool { return slices.Contains(d.ClearedEvictions, e.Member.ID) })
	evictions = append(evictions, d.Evictions...)
	slices.SortFunc(evictions, func(a, b Eviction) int { return cmp.Compare(a.Member.ID, b.Member.ID) })
	return evictions
}
