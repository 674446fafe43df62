package host

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/cachecopy"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// copyBudget bounds the bytes that all copies together encode in one iteration of the loop.
	copyBudget = cachecopy.ChunkBytes
	// A room without a turn for maxCopiedIdleTime moves without a cache above maxIdleCopyBytes.
	// Such a cache is usually what one join has read, and hibernation would discard it unused.
	maxCopiedIdleTime = time.Second
	maxIdleCopyBytes  = 64 << 10
)

// shouldCopyCache is false on a degraded host, whose network may be what is slow. The target then reads from the store.
func (r *room) shouldCopyCache() bool {
	h, a := r.host, r.activity
	return a != nil && a.instance != nil && !h.agent.IsDegraded() &&
		(a.cacheBytes <= maxIdleCopyBytes || h.loop.Now().Sub(a.lastUsed) < maxCopiedIdleTime)
}

// queueCopy arranges for the next chunk to be sent, if there is one and the window allows it.
func (m *outgoingMove) queueCopy() {
	if m.isCopyQueued || !m.cache.CanSendSnapshot() {
		return
	}
	m.isCopyQueued = true
	m.room.host.mover.copies.addCopy(m)
}

// copyQueue holds the moves that have a chunk to send.
type copyQueue struct {
	moves deque.Deque[*outgoingMove]
	job   *env.BatchJob
}

func newCopyQueue(loop env.Loop) *copyQueue {
	q := new(copyQueue)
	q.job = env.NewBatchJob(loop, q.sendChunks)
	return q
}

func (q *copyQueue) addCopy(move *outgoingMove) {
	q.moves.PushBack(move)
	q.job.Schedule()
}

// sendChunks serves the copies round-robin, up to copyBudget per iteration of the loop.
func (q *copyQueue) sendChunks() (hasMore bool) {
	for size := 0; size < copyBudget && q.moves.Len() > 0; {
		switch move := q.moves.PopFront(); {
		case move.room.outgoing != move:
		case move.target.isCongested():
			move.target.blockedCopies = append(move.target.blockedCopies, move)
		default:
			size += move.sendChunk()
		}
	}
	return q.moves.Len() > 0
}

func (m *outgoingMove) sendChunk() (size int) {
	chunk := m.cache.TakeChunk(m.id, m.objects)
	m.room.host.metrics.copiedBytes.Add(float64(len(chunk.Data)))
	m.target.sendMessage(protocol.ClassBulk, chunk)
	m.isCopyQueued = false
	m.queueCopy()
	return len(chunk.Data)
}

func (m *outgoingMove) handleCopied() {
	if m.step != stepCopy {
		return
	}
	if m.cache.RecordAck() {
		m.awaitTurnBoundary(stepStop)
	} else {
		m.queueCopy()
	}
}
