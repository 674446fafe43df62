package workqueue

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxTimelyAttachWait leaves nine tenths of the handoff deadline to a room's slower gateways.
	maxTimelyAttachWait = protocol.HandoffDeadline / 10
	slowStartMoveWindow = 4
	minMoveWindow       = 1
	// lateAttachFactor shrinks the window for each late attach.
	lateAttachFactor = 0.9
	// moveWindowLifetime is how long the window stays valid without an attach.
	moveWindowLifetime = 10 * time.Second
)

// moveWindow makes planned moves yield to open sockets. It bounds a target's incoming moves by how soon gateways attach to the rooms
// that have arrived, because a move starts the handoff deadline of its room's sockets, and a room that stays has none.
//
// Its invariant is that after an offer from a source that is behind, a new window grows only with timely attaches. It doubles per round.
// It settles at 10 × timely / late attaches: one slow gateway in 40 leaves it at its maximum, and an even split at 10.
//
// Suppose that all machines lose a third of their CPU time, and a deploy offers a new host 800 rooms. Moving them at once would
// queue 2,400 attaches at gateways that are already behind. Instead, the first few attach late, and the others follow one at a time.
type moveWindow struct {
	size float64
	// expiryTime is moveWindowLifetime after the window's start or its last attach.
	expiryTime env.Instant
}

// recordOffer starts the window again if it has expired.
func (w *moveWindow) recordOffer(isSourceBehind bool, now env.Instant) {
	if now < w.expiryTime {
		return
	}
	*w = moveWindow{size: MaxIncomingMoves, expiryTime: now.Add(moveWindowLifetime)}
	if isSourceBehind {
		w.size = slowStartMoveWindow
	}
}

func (w *moveWindow) recordAttach(wait time.Duration, now env.Instant) {
	if now < w.expiryTime {
		w.expiryTime = now.Add(moveWindowLifetime)
	}
	if wait <= maxTimelyAttachWait {
		w.size = min(w.size+1, MaxIncomingMoves)
	} else {
		w.size = max(w.size*lateAttachFactor, minMoveWindow)
	}
}

// RecordAttach takes the time from the arrival of a moved room until the first gateway attached to it, which is zero for a room without any.
func (q *Queue) RecordAttach(wait time.Duration) {
	if wait < protocol.StallTimeout { // A later attach is that of a new client.
		q.moveWindow.recordAttach(wait, q.loop.Now())
		q.applyMoveWindow()
	}
}

func (q *Queue) applyMoveWindow() {
	if limit := int(q.moveWindow.size); limit != q.yieldingMoves.GetLimit() {
		q.tickets.SetPeerLimit(&q.yieldingMoves, limit)
		q.job.Schedule()
	}
}
