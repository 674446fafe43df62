package store

import (
	"container/heap"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

const (
	// minLargeBytes is the size of a room's unanswered commits from which they need an admission.
	minLargeBytes = 64 << 10
	// The window has at least minLargeWindowBytes. Each commit that meets no queue adds largeWindowUnit.
	minLargeWindowBytes = 1 << 20
	largeWindowUnit     = 64 << 10
	// largeTargetDelay is the queueing time that admitted commits may cause for all others.
	largeTargetDelay = 10 * time.Millisecond
	// admissionTimeout is how long a commit occupies the window at most, because its shard may have no quorum.
	admissionTimeout = 200 * time.Millisecond
)

// largeCommits shares a store fairly between rooms.
//
// All shards use the same log, disk and links, which are first in, first out, and no commit can overtake another there.
// So the store keeps those queues short: large commits wait here for a window, which holds as many bytes as cause
// largeTargetDelay of queueing. Small commits do not wait. Among the waiting rooms, each gets the same number of bytes.
//
// The invariant is that a room's requests reach its shard's queue in order of arrival: while one is held, the next is held too.
//
// Suppose that 16 rooms each commit 2 MB, when another commits 200 bytes. That one waits for one large commit instead of 16.
type largeCommits struct {
	store *Store
	// rooms has those with held requests.
	rooms heldRooms
	// virtualBytes is what a room would have been admitted so far, had it always waited.
	virtualBytes int
	heldBytes    int

	limit flow.ConcurrencyLimit // in units of largeWindowUnit
	// admissions are in order of time. Their sizes add up to admittedBytes.
	admissions    deque.Deque[*largeAdmission]
	admittedBytes int
	timer         env.Timer // runs while a request is held
}

// largeAdmission is the part of the window that one commit occupies.
type largeAdmission struct {
	size int // zero once it has been released
	time env.Instant
}

// heldRoom has the requests of one room that wait for the window. The first is a large commit.
type heldRoom struct {
	leader   *leader
	requests []queuedRequest
	// finishBytes orders the rooms: it is virtualBytes when the room began to wait, plus the sizes of its commits up to the first held one.
	finishBytes int
}

func (c *largeCommits) initialize(store *Store) {
	c.store, c.limit = store, flow.ConcurrencyLimit{Min: minLargeWindowBytes / largeWindowUnit, Target: largeTargetDelay}
}

// canAdmit leaves the last of the store's memory to small commits, which would otherwise wait for a checkpoint too.
func (c *largeCommits) canAdmit(size int) bool {
	now := c.store.loop.Now()
	for c.admissions.Len() > 0 && (c.admissions.Front().size == 0 || now.Sub(c.admissions.Front().time) >= admissionTimeout) {
		c.releaseBytes(c.admissions.PopFront())
	}
	hasSpace := c.admittedBytes == 0 || c.admittedBytes+size <= c.limit.GetLimit()*largeWindowUnit
	return hasSpace && !c.store.resources.isMemoryLow
}

func (c *largeCommits) admitRequest(r *queuedRequest) {
	r.admission = &largeAdmission{size: r.size, time: c.store.loop.Now()}
	c.admissions.PushBack(r.admission)
	c.admittedBytes += r.size
}

func (c *largeCommits) releaseBytes(admission *largeAdmission) {
	c.admittedBytes -= admission.size
	admission.size = 0
}

// addRequest takes a request that is large, or follows a held one. It retains no memory of command.
func (c *largeCommits) addRequest(l *leader, r queuedRequest, command *protocol.Command) {
	r.ownCommand = roomstate.AppendCommand(make([]byte, 0, r.size), &c.store.proposer.codec, command)
	if r.pipeline.held == nil {
		r.pipeline.held = &heldRoom{leader: l, finishBytes: c.virtualBytes + r.size}
		heap.Push(&c.rooms, r.pipeline.held)
	}
	r.pipeline.held.requests = append(r.pipeline.held.requests, r)
	c.heldBytes += r.size
	l.heldBytes += r.size
	c.admitHeldRequests()
	c.startTimer()
}

func (c *largeCommits) startTimer() {
	if c.timer == nil && len(c.rooms) > 0 {
		c.timer = c.store.loop.AfterFunc(admissionTimeout/4, func() {
			c.timer = nil
			c.admitHeldRequests()
			c.startTimer()
		})
	}
}

// recordAnswer follows the answer to a request that has an admission. That occupies the window for half of its latency again,
// because a store that is always busy with one large commit gives every small one a wait at each hop.
func (c *largeCommits) recordAnswer(admission *largeAdmission) {
	now := c.store.loop.Now()
	latency := now.Sub(admission.time)
	c.limit.AddSample(latency, now, 1+(c.admittedBytes+c.heldBytes)/largeWindowUnit)
	c.store.loop.AfterFunc(min(latency/2, admissionTimeout), func() {
		c.releaseBytes(admission)
		c.admitHeldRequests()
	})
}

// admitHeldRequests must follow each change that can make canAdmit true.
func (c *largeCommits) admitHeldRequests() {
	for len(c.rooms) > 0 && c.canAdmit(c.rooms[0].requests[0].size) {
		room := c.rooms[0]
		c.virtualBytes += room.requests[0].size / len(c.rooms)
		c.admitRequest(&room.requests[0])
		c.forwardRequest(room)
		for len(room.requests) > 0 && !room.requests[0].isLarge {
			c.forwardRequest(room)
		}
		if len(room.requests) == 0 {
			heap.Pop(&c.rooms)
		} else {
			room.finishBytes += room.requests[0].size
			heap.Fix(&c.rooms, 0)
		}
	}
}

// forwardRequest moves the first request of room to its shard's queue.
func (c *largeCommits) forwardRequest(room *heldRoom) {
	r := room.requests[0]
	room.requests = slicesx.DropPrefix(room.requests, 1)
	c.heldBytes -= r.size
	room.leader.heldBytes -= r.size
	if len(room.requests) == 0 {
		r.pipeline.held = nil
	}
	room.leader.reserveQueue(&r).appendRequest(r)
	c.store.proposer.scheduleRound(room.leader)
}

// forwardShard moves all held requests of l to its queues, without an admission.
func (c *largeCommits) forwardShard(l *leader) {
	var others heldRooms
	for _, room := range c.rooms {
		if room.leader != l {
			others = append(others, room)
			continue
		}
		for len(room.requests) > 0 {
			c.forwardRequest(room)
		}
	}
	c.rooms = others
	heap.Init(&c.rooms)
}

// heldRooms implements [heap.Interface].
type heldRooms []*heldRoom

func (h heldRooms) Len() int           { return len(h) }
func (h heldRooms) Less(a, b int) bool { return h[a].finishBytes < h[b].finishBytes }
func (h heldRooms) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *heldRooms) Push(room any)     { *h = append(*h, room.(*heldRoom)) }

func (h *heldRooms) Pop() any {
	lastIndex := len(*h) - 1
	room := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return room
}
