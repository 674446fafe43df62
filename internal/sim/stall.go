package sim

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxAttachedStall is the longest silence that a data link survives.
const maxAttachedStall = 1400 * time.Millisecond

// stall is a period in which a room's owner did nothing, and after which it still had
// its streams. That is a slow owner and not a handoff, so the handoff deadline does not
// cover it. Clients cannot tell the two apart, but the simulator can.
type stall struct {
	start, end env.Instant
}

// trackStall wraps the function that ends a pause or an isolation of target.
func (m *monitor) trackStall(target *machine, undo func()) func() {
	start, process := m.sim.world.Now(), target.process
	return func() {
		undo()
		if end := m.sim.world.Now(); end.Sub(start) <= maxAttachedStall && !process.IsDead() {
			for _, l := range m.ledgers {
				if l.host == target {
					l.ownerStalls = append(l.ownerStalls, stall{start, end})
				}
			}
		}
	}
}

// sumOwnerStalls returns the duration of the stalls that a pause which ends now can include.
func (m *monitor) sumOwnerStalls(room protocol.RoomID) (total time.Duration) {
	if l := m.ledgers[room]; l != nil {
		for _, s := range slices.Backward(l.ownerStalls) {
			if m.sim.world.Now().Sub(s.end) <= protocol.HandoffDeadline+total {
				total += s.end.Sub(s.start)
			}
		}
	}
	return total
}
