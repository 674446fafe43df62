package sim

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// stall is a pause or an isolation of a room's owner, after which it still had the same
// attachments. That is a slow owner and not a handoff, so the handoff deadline
// does not cover it. Clients cannot tell the two apart, but the simulator can.
type stall struct {
	start, end env.Instant
}

// stallLog records the stalls of one room.
type stallLog struct {
	host       *machine // the last to attach a stream
	attachTime env.Instant
	// stalls are disjoint and in order. A link of the room has survived the first confirmedCount.
	stalls         []stall
	confirmedCount int
}

// trackStall wraps the function that ends a pause or an isolation of target. Overlapping
// faults of one kind share start, because the first undo ends them all.
func (m *monitor) trackStall(target *machine, start *env.Instant, undo func()) func() {
	*start = cmp.Or(*start, m.sim.world.Now())
	return func() {
		undo()
		for _, l := range m.ledgers {
			if l.stallLog.host == target && *start != 0 {
				l.stallLog.add(stall{max(*start, l.stallLog.attachTime), m.sim.world.Now()})
			}
		}
		*start = 0
	}
}

func (l *stallLog) add(s stall) {
	if count := len(l.stalls); count > 0 {
		s.start = max(s.start, l.stalls[count-1].end)
	}
	l.stalls = append(l.stalls, s)
}

func (l *stallLog) observeAttached(host *machine, attempt uint32, now env.Instant) {
	if host != l.host || attempt > 1 {
		l.host, l.attachTime, l.stalls = host, now, l.stalls[:l.confirmedCount]
	}
}

func (l *stallLog) confirmStalls() { l.confirmedCount = len(l.stalls) }

// sumStalls returns the duration of the stalls within the last maxPause of unstalled time.
// A wait is therefore too long exactly if its part outside stalls exceeds maxPause.
func (m *monitor) sumStalls(room protocol.RoomID) (total time.Duration) {
	if m.ledgers[room] == nil {
		return 0
	}
	l := &m.ledgers[room].stallLog
	for index := l.confirmedCount - 1; index >= 0; index-- {
		s := l.stalls[index]
		if m.sim.world.Now().Sub(s.end) > m.sim.profile.maxPause+total {
			break
		}
		total += s.end.Sub(s.start)
	}
	return total
}
