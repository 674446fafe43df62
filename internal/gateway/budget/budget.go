// Package budget bounds the memory of a gateway's queues. A [Budget] counts bytes against nested
// limits, and a [Reservation] is the part that one partially received message holds.
package budget

import "github.com/mabrook-studio/roomd/internal/env"

// Budget counts bytes against a limit, and against that of its parent.
type Budget struct {
	Used, Limit int
	Parent      *Budget
	// partialGrantBytes is the part of used that is held by reservations of less than their whole size.
	partialGrantBytes int
	// RefusalTime is when CheckFreeBytes last found this limit reached.
	RefusalTime env.Instant
	// AdmissionTime is when the last reservation began. Only a budget without a parent has it.
	AdmissionTime env.Instant
}

func (b *Budget) AddBytes(size int) {
	for ; b != nil; b = b.Parent {
		b.Used += size
	}
}

// GetFreeBytes returns the distance to the nearest limit, which is negative above it.
func (b *Budget) GetFreeBytes() int {
	if b.Parent == nil {
		return b.Limit - b.Used
	}
	return min(b.Limit-b.Used, b.Parent.GetFreeBytes())
}

// CheckFreeBytes reports whether no limit is reached, and otherwise records a refusal at the nearest that is.
func (b *Budget) CheckFreeBytes(now env.Instant) bool {
	for ; b != nil; b = b.Parent {
		if b.Used >= b.Limit {
			b.RefusalTime = now
			return false
		}
	}
	return true
}

func (b *Budget) GetRoot() *Budget {
	for b.Parent != nil {
		b = b.Parent
	}
	return b
}
