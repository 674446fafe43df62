package store

import (
	"math/rand/v2"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// commandClass selects one of a shard's queues.
type commandClass uint8

const (
	// classCommit is the pipeline of rooms that are being served, with the transfers that end it.
	classCommit commandClass = iota
	// classOwnership is the acquisitions, which come in bursts when hosts fail.
	classOwnership
	// classBackground is what no client waits for.
	classBackground
	classCount
)

// requestOverheadBytes is the memory of a queued request apart from its payload.
const requestOverheadBytes = 512

// roundShareBytes is how much of each queue a round takes: about 1,000 small commits,
// 256 acquisitions and 128 background commands. No class can therefore starve another.
var roundShareBytes = [classCount]int{classCommit: 1 << 20, classOwnership: 128 << 10, classBackground: 64 << 10}

const (
	// maxQueuedRounds bounds each queue of a shard, as a multiple of its share.
	maxQueuedRounds = 16
	// maxStoreQueuedRounds is the same bound for the sum over all shards.
	maxStoreQueuedRounds = 256
	// maxSpareCount bounds the pipelines, and the requests of a round, whose memory a shard reuses.
	maxSpareCount = 256
)

// leader is the state of one shard while this store leads it.
type leader struct {
	store  *Store
	shard  protocol.ShardID
	queues [classCount]requestQueue
	// pipelines has the rooms with queued or proposed requests.
	pipelines map[protocol.RoomID]*roomPipeline
	// sparePipelines and spareRequests are memory for reuse. The pipelines are zero, and the lists are empty.
	sparePipelines []*roomPipeline
	spareRequests  [][]queuedRequest
	// heldBytes is the size of the shard's requests in [largeCommits].
	heldBytes int
	// roundCount is the number of proposed entries that have not been applied.
	roundCount  int
	isScheduled bool
	// hasProposedMark says that an entry with the mark of this leadership is in the log.
	hasProposedMark bool

	alarmScan, ownerScan indexScan
	prefersAlarms        bool

	pruneCursor roomstate.PruneCursor
	// lastSweepTime is no earlier than the shard's last OpSweep, which another leader may have proposed.
	lastSweepTime, lastPruneStepTime env.Instant
}

// roomPipeline keeps the requests of a room in order: while any is queued, the next joins the same queue.
type roomPipeline struct {
	unansweredCount, queuedCount int32
	unansweredBytes              int
	class                        commandClass
	held                         *heldRoom // nil unless requests of the room wait in [largeCommits]
}

func newLeader(store *Store, shard protocol.ShardID) *leader {
	return &leader{
		store: store, shard: shard, pipelines: map[protocol.RoomID]*roomPipeline{},
		alarmScan: newIndexScan(), ownerScan: newIndexScan(), lastSweepTime: store.loop.Now(),
	}
}

// computeLeadershipID returns a nonzero number that depends on the process and the term.
func (l *leader) computeLeadershipID() uint32 {
	s := l.store
	return max(1, uint32(rand.NewPCG(uint64(s.endpoint.Identity().Incarnation), s.replicas.GetTerm(l.shard)).Uint64()))
}

func (l *leader) hasUnanswered(room protocol.RoomID) bool {
	return l.pipelines[room] != nil
}

func (l *leader) hasQueued() bool {
	return l.queues[classCommit].byteCount+l.queues[classOwnership].byteCount+l.queues[classBackground].byteCount > 0
}

// enqueueRequest retains no memory of command.
func (l *leader) enqueueRequest(r request, command *protocol.Command) {
	s, pipeline := l.store, l.pipelines[r.room]
	// Applying a command reads its room's header, and a failure there ends the replica. A sole voter would then lose
	// all the rooms of the shard, also at each replay of its log, so such a command must not be logged.
	if pipeline == nil {
		if _, err := s.rooms.GetHeader(r.shard, r.room); err != nil {
			s.sendResult(r, s.reportReadError(r, err))
			return
		}
		if pipeline = takeSpare(&l.sparePipelines); pipeline == nil {
			pipeline = &roomPipeline{}
		}
	}
	queued := queuedRequest{request: r, pipeline: pipeline, size: estimateSize(command)}
	queued.isLarge = command.Operation == protocol.OpCommit && r.shard != protocol.SystemShard && pipeline.unansweredBytes+queued.size >= minLargeBytes
	switch currentSpace, lastingSpace := s.replicas.GetSpaceLevels(l.shard); {
	case s.isRefusedForSpace(lastingSpace, command):
		s.sendStatus(r, protocol.StatusDiskFull)
	case s.isRefusedForSpace(currentSpace, command) || l.isQueueFull(&queued):
		s.sendStatus(r, protocol.StatusBusy)
	default:
		s.chargeMigration(currentSpace, command)
		if pipeline.unansweredCount == 0 {
			l.pipelines[r.room] = pipeline
		}
		pipeline.unansweredCount++
		pipeline.unansweredBytes += queued.size
		if pipeline.held != nil || queued.isLarge {
			s.largeCommits.addRequest(l, queued, command)
			return
		}
		l.reserveQueue(&queued).pushRequest(queued, &s.proposer.codec, command)
		s.proposer.scheduleRound(l)
	}
}

// takeSpare removes and returns the last element of spares, or the zero value if there is none.
func takeSpare[T any](spares *[]T) (spare T) {
	if last := len(*spares) - 1; last >= 0 {
		spare, *spares = (*spares)[last], slices.Delete(*spares, last, last+1)
	}
	return spare
}

// getClass returns the queue that r must join.
func (r *queuedRequest) getClass() commandClass {
	if r.pipeline.queuedCount > 0 {
		return r.pipeline.class
	}
	return classifyRequest(r.request)
}

// isQueueFull counts held requests only against those that may be held too, so that large commits get no small one refused.
func (l *leader) isQueueFull(r *queuedRequest) bool {
	s, class := l.store, r.getClass()
	shardBytes, storeBytes, share := l.queues[class].byteCount, s.proposer.queuedBytes[class], roundShareBytes[class]
	if shardBytes >= maxQueuedRounds*share || storeBytes >= maxStoreQueuedRounds*share {
		return true
	}
	share = roundShareBytes[classCommit]
	return (r.isLarge || r.pipeline.held != nil) && (l.heldBytes >= maxQueuedRounds*share || s.largeCommits.heldBytes >= maxStoreQueuedRounds*share)
}

// reserveQueue counts r as queued, and returns the queue to which the caller must push it.
func (l *leader) reserveQueue(r *queuedRequest) *requestQueue {
	class := r.getClass()
	r.pipeline.class = class
	r.pipeline.queuedCount++
	l.store.proposer.queuedBytes[class] += r.size
	return &l.queues[class]
}

// dequeueRound removes each queue's share. It returns the requests as a round, and appends their commands to entry.
func (l *leader) dequeueRound(entry []byte) (*round, []byte) {
	next := &round{leader: l, requests: takeSpare(&l.spareRequests), startTime: l.store.loop.Now()}
	l.roundCount++
	for class := range classCount {
		requests, commands := l.queues[class].popRequests(roundShareBytes[class])
		for index := range requests {
			r := &requests[index]
			r.pipeline.queuedCount--
			l.store.proposer.queuedBytes[class] -= r.size
			entry = append(append(entry, r.ownCommand...), commands[:r.encodedSize]...)
			commands, r.ownCommand = commands[r.encodedSize:], nil
		}
		next.requests = append(next.requests, requests...)
		clear(requests) // the queue would otherwise retain closed links
	}
	return next, entry
}

func (l *leader) answerRequest(queued queuedRequest, result protocol.Result) {
	r := queued.request
	queued.pipeline.unansweredCount--
	queued.pipeline.unansweredBytes -= queued.size
	if queued.admission != nil {
		l.store.largeCommits.recordAnswer(queued.admission)
	}
	if queued.pipeline.unansweredCount == 0 {
		delete(l.pipelines, r.room)
		if len(l.sparePipelines) < maxSpareCount {
			*queued.pipeline = roomPipeline{}
			l.sparePipelines = append(l.sparePipelines, queued.pipeline)
		}
	}
	if r.operation == protocol.OpLoad && result.Status == protocol.StatusOK {
		l.store.serveLoad(r)
	} else {
		l.store.sendResult(r, result)
	}
}

func (l *leader) refuseQueued() {
	l.store.largeCommits.forwardShard(l)
	for l.hasQueued() {
		refused, _ := l.dequeueRound(nil)
		refused.finishWithStatus(protocol.StatusNotLeader)
	}
}

func classifyRequest(r request) commandClass {
	switch {
	case r.isBackground:
		return classBackground
	case r.operation == protocol.OpAcquire:
		return classOwnership
	default:
		return classCommit
	}
}

// writeOverheadBytes is the size of a [protocol.Write].
const writeOverheadBytes = 56

func estimateSize(command *protocol.Command) int {
	batch := &command.Batch
	size := requestOverheadBytes + len(batch.Outbox.Data)
	for index := range batch.Writes {
		size += writeOverheadBytes + len(batch.Writes[index].Key) + len(batch.Writes[index].Value)
	}
	if batch.Metadata != nil {
		size += len(batch.Metadata.HostState)
	}
	return size
}
