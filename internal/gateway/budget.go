package gateway

import "github.com/mabrook-studio/roomd/internal/env"

// budget counts bytes against a limit, and against that of its parent.
type budget struct {
	used, limit int
	parent      *budget
	// partialGrantBytes is the part of used that is held by reservations of less than their whole size.
	partialGrantBytes int
	// refusalTime is when checkFreeBytes last found this limit reached.
	refusalTime env.Instant
	// admissionTime is when the last reservation began. Only a budget without a parent has it.
	admissionTime env.Instant
}

func (b *budget) addBytes(size int) {
	for ; b != nil; b = b.parent {
		b.used += size
	}
}

// getFreeBytes returns the distance to the nearest limit, which is negative above it.
func (b *budget) getFreeBytes() int {
	if b.parent == nil {
		return b.limit - b.used
	}
	return min(b.limit-b.used, b.parent.getFreeBytes())
}

// checkFreeBytes reports whether no limit is reached, and otherwise records a refusal at the nearest that is.
func (b *budget) checkFreeBytes(now env.Instant) bool {
	for ; b != nil; b = b.parent {
		if b.used >= b.limit {
			b.refusalTime = now
			return false
		}
	}
	return true
}

func (b *budget) getRoot() *budget {
	for b.parent != nil {
		b = b.parent
	}
	return b
}
