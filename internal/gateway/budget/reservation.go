package budget

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// A message has stalled if fewer than MinProgressSize bytes of it arrived within UploadStallTimeout.
const (
	MinProgressSize    = 16 << 10
	UploadStallTimeout = 5 * time.Second
)

// MinGrantSize is the least by which a grant exceeds the received bytes. It covers one read from a socket.
const MinGrantSize = 16 << 10

// Reservation is the memory that one partially received message or HTTP body holds of a budget.
//
// A message that has reserved its whole size can always end, so such messages cannot deadlock.
// But a client declares a size at no cost, and a few that then stall would exhaust a budget.
// Up to half of each budget is therefore granted in small steps, as bytes arrive. A message
// that needs memory beyond that half takes its whole size at once. If it does so from the loop's
// budget, it also does from its room's, so that it cannot wait for a message that waits for it.
type Reservation struct {
	// Budget is that of a room, whose parent is the loop's, or the loop's own.
	Budget *Budget
	// Size bounds the message. The loop's budget counts grantedSize of it, and a room's counts roomSize, which is no less.
	Size, grantedSize, roomSize int
	// StartTime is when the message's timeout began.
	StartTime env.Instant
	// progressSize bytes had arrived at ProgressTime.
	progressSize int
	ProgressTime env.Instant
}

// TryReserve returns nil if b has no memory for a message of size bytes, of which receivedSize have arrived.
func (b *Budget) TryReserve(size, receivedSize int, now env.Instant) *Reservation {
	if !b.CheckFreeBytes(now) {
		return nil
	}
	return b.ReserveBytes(size, receivedSize, now)
}

// ReserveBytes is like TryReserve, but may exceed the limit.
func (b *Budget) ReserveBytes(size, receivedSize int, now env.Instant) *Reservation {
	r := &Reservation{Budget: b, Size: size, StartTime: now, progressSize: receivedSize, ProgressTime: now}
	r.extendGrant(receivedSize)
	b.GetRoot().AdmissionTime = now
	return r
}

// extendGrant grants memory for more than receivedSize bytes, or for the whole message.
func (r *Reservation) extendGrant(receivedSize int) {
	loopBudget := r.Budget.GetRoot()
	nextSize := r.chooseGrant(loopBudget, r.grantedSize, receivedSize+max(receivedSize/8, MinGrantSize))
	r.replaceGrant(loopBudget, &r.grantedSize, nextSize)
	if r.Budget != loopBudget && r.roomSize < r.Size {
		r.replaceGrant(r.Budget, &r.roomSize, r.chooseGrant(r.Budget, r.roomSize, nextSize))
	}
}

// chooseGrant returns how much of b the message should hold instead of heldSize.
func (r *Reservation) chooseGrant(b *Budget, heldSize, neededSize int) int {
	if b.partialGrantBytes+neededSize-heldSize > b.Limit/2 {
		return r.Size
	}
	return min(neededSize, r.Size)
}

// replaceGrant makes b count nextSize instead of *heldSize, which it updates.
func (r *Reservation) replaceGrant(b *Budget, heldSize *int, nextSize int) {
	b.Used += nextSize - *heldSize
	if *heldSize < r.Size {
		b.partialGrantBytes -= *heldSize
	}
	if nextSize < r.Size {
		b.partialGrantBytes += nextSize
	}
	*heldSize = nextSize
}

// TryContinue reports whether more of the message may be read, after receivedSize bytes.
func (r *Reservation) TryContinue(receivedSize int, now env.Instant) bool {
	if receivedSize < r.grantedSize || r.grantedSize == r.Size {
		return true
	}
	neededBudget := r.Budget
	if r.roomSize == r.Size {
		neededBudget = r.Budget.GetRoot()
	}
	isFree := neededBudget.CheckFreeBytes(now)
	if isFree {
		r.extendGrant(receivedSize)
	}
	return isFree
}

// RestartStallTimeout follows a time in which the gateway did not read the message. r may be nil.
func (r *Reservation) RestartStallTimeout(now env.Instant) {
	if r != nil {
		r.ProgressTime = now
	}
}

// RecordProgress follows each read. r may be nil.
func (r *Reservation) RecordProgress(receivedSize int, now env.Instant) {
	if r != nil && receivedSize >= r.progressSize+MinProgressSize {
		r.progressSize = receivedSize
		r.ProgressTime = now
	}
}

// IsBlockingOthers reports whether the message has stalled, and another has meanwhile been refused its budget. r may be nil.
func (r *Reservation) IsBlockingOthers(now env.Instant) bool {
	if r == nil {
		return false
	}
	refusalTime := max(r.Budget.RefusalTime, r.Budget.GetRoot().RefusalTime)
	return now.Sub(r.ProgressTime) >= UploadStallTimeout && refusalTime >= r.ProgressTime
}

// GetGrantedSize returns 0 if r is nil.
func (r *Reservation) GetGrantedSize() int {
	if r == nil {
		return 0
	}
	return r.grantedSize
}

// ReleaseBytes ends the reservation. r may be nil.
func (r *Reservation) ReleaseBytes() {
	if r == nil {
		return
	}
	r.replaceGrant(r.Budget, &r.roomSize, 0)
	r.replaceGrant(r.Budget.GetRoot(), &r.grantedSize, 0)
}
