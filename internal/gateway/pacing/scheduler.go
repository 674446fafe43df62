// Package pacing decides when a gateway's loop writes to the sockets of each room.
//
// A write costs a packet and its acknowledgment, however many frames it carries. One large
// room can therefore fill its machine's packet capacity, which delays every other room. The
// [DelayEstimator] measures the resulting queueing delay, and the [Scheduler] lets busy rooms share
// one write per such delay, so that they have about one packet in the queue. A longer queue thus
// makes a room's round (one visit to each socket) longer and its writes larger. Without a queue,
// only the loop's speed limits them. See journal/write-pacing.md.
package pacing

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// MaxRoundDuration keeps a round far below protocol.StallTimeout, even behind a standing queue.
	MaxRoundDuration = time.Second

	// The CPU cost of a visit is counted in bytes copied. A system call costs about as
	// much as writeCost bytes, and a socket with nothing to write visitCost.
	writeCost = 16 << 10
	visitCost = 256
	// maxRoomCost bounds a room's work in one loop iteration, which input waits for.
	maxRoomCost = 32 * writeCost
)

// Room is a set of sockets with output.
type Room interface {
	CountSockets() int
	// VisitSocket writes all output of one socket. It returns false if no socket needs a visit.
	VisitSocket() (Visit, bool)
}

// Visit is what was written to one socket.
type Visit struct {
	Conn                  env.Conn
	WriteCount, ByteCount int
}

func (v Visit) getCost() int { return visitCost + v.WriteCount*writeCost + v.ByteCount }

// Flow is the scheduler's state for one room. Its zero value is that of an idle room.
type Flow struct {
	// virtualTime is when the room's writes so far would have ended at its permitted rate.
	virtualTime env.Instant
	isQueued    bool
	isPaced     bool // it has been delayed since it was queued
}

// retainedQueueCapacity keeps the ready queue from shrinking and growing again in every iteration.
const retainedQueueCapacity = 1024

type queuedRoom struct {
	Room
	*Flow
}

// Scheduler visits the rooms of one loop round-robin.
type Scheduler struct {
	loop                  env.Loop
	estimator             *DelayEstimator
	targetRound, maxRound time.Duration
	ready                 deque.Deque[queuedRoom]
	delayed               []queuedRoom // not empty from waitStart to resumeTime
	pacedCount            int          // flows with isPaced
	waitStart, resumeTime env.Instant
	timer                 env.Timer
	job                   *env.BatchJob
	waitTime              time.Duration
}

// NewScheduler must be called on loop. Pacing lengthens a round beyond targetRound only behind a standing queue.
func NewScheduler(loop env.Loop, estimator *DelayEstimator, targetRound time.Duration) *Scheduler {
	s := &Scheduler{loop: loop, estimator: estimator, targetRound: targetRound, maxRound: MaxRoundDuration}
	s.ready.SetBaseCap(retainedQueueCapacity)
	s.job = env.NewBatchJob(loop, s.serveReadyRooms)
	s.timer = loop.AfterFunc(0, s.resumeDelayedRooms)
	s.timer.Stop()
	return s
}

// SetMaxRound bounds the rounds behind a standing queue, to between the target and [MaxRoundDuration].
func (s *Scheduler) SetMaxRound(maxRound time.Duration) {
	s.maxRound = min(max(maxRound, s.targetRound), MaxRoundDuration)
}

// QueueRoom arranges visits to room, from the end of this iteration until it needs no more.
func (s *Scheduler) QueueRoom(room Room, flow *Flow) {
	if !flow.isQueued {
		flow.isQueued = true
		s.ready.PushBack(queuedRoom{room, flow})
		s.job.Schedule()
	}
}

// TakeWaitTime returns for how long some room has been delayed since the previous call.
func (s *Scheduler) TakeWaitTime() time.Duration {
	waitTime := s.waitTime
	s.waitTime = 0
	return waitTime
}

func (s *Scheduler) resumeDelayedRooms() {
	s.waitTime += s.loop.Now().Sub(s.waitStart)
	for _, room := range s.delayed {
		s.ready.PushBack(room)
	}
	clear(s.delayed)
	s.delayed = s.delayed[:0]
	s.job.Schedule()
}

// serveReadyRooms skips no room, so that an overloaded loop finishes work before it reads more.
func (s *Scheduler) serveReadyRooms() (hasMore bool) {
	for range s.ready.Len() {
		room := s.ready.PopFront()
		s.serveRoom(room)
		// An estimate from light load would say nothing about the capacity. But with many
		// gateways on a machine, rooms that finish each round at once can saturate it together.
		if room.isQueued || s.estimator.hasStandingQueue() {
			s.estimator.StartProbe()
		}
	}
	return s.ready.Len() > 0
}

func (s *Scheduler) serveRoom(room queuedRoom) {
	now, delay, socketCount := s.loop.Now(), s.estimator.GetDelay(), time.Duration(max(room.CountSockets(), 1))
	pacedCount := time.Duration(max(s.pacedCount, 1))
	// Without maxRound, even the delay of an idle network would slow a room with thousands of sockets.
	maxRound := min(s.targetRound*delay/targetDelay, s.maxRound)
	writeInterval := min(delay*pacedCount, maxRound/socketCount)
	room.virtualTime = max(room.virtualTime, now.Add(-delay-protocol.BurstWriteCount*writeInterval))
	for cost := 0; cost < maxRoomCost; {
		if room.virtualTime > now {
			s.delayRoom(room, now, max(delay, probeSize*writeInterval/pacedCount)) // several writes share the wake-up
			return
		}
		visit, ok := room.VisitSocket()
		if !ok {
			if room.isPaced {
				s.pacedCount--
			}
			room.isQueued, room.isPaced = false, false
			return
		}
		cost += visit.getCost()
		if visit.WriteCount > 0 {
			room.virtualTime = room.virtualTime.Add(writeInterval)
			s.estimator.RecordWrite(visit.Conn)
		}
	}
	s.ready.PushBack(room)
}

// delayRoom resumes room after at most duration.
func (s *Scheduler) delayRoom(room queuedRoom, now env.Instant, duration time.Duration) {
	if !room.isPaced {
		room.isPaced = true
		s.pacedCount++
	}
	if len(s.delayed) == 0 {
		s.waitStart = now
	}
	if resumeTime := now.Add(duration); len(s.delayed) == 0 || resumeTime < s.resumeTime {
		s.resumeTime = resumeTime
		s.timer.Reset(duration)
	}
	s.delayed = append(s.delayed, room)
}
