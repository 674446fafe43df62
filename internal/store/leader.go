package store

import (
	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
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
)

// leader is the state of one shard while this store leads it.
type leader struct {
	store  *Store
	shard  protocol.ShardID
	queues [classCount]requestQueue
	// pipelines has the rooms with queued or proposed requests.
	pipelines map[protocol.RoomID]roomPipeline
	// roundCount is the number of proposed entries that have not been applied.
	roundCount  int
	isScheduled bool

	alarmScan, ownerScan indexScan
	prefersAlarms        bool
}

type requestQueue struct {
	requests  deque.Deque[request]
	byteCount int
}

// roomPipeline keeps the requests of a room in order: while any is queued, the next joins the same queue.
type roomPipeline struct {
	unansweredCount, queuedCount int32
	class                        commandClass
}

func newLeader(store *Store, shard protocol.ShardID) *leader {
	return &leader{
		store: store, shard: shard, pipelines: map[protocol.RoomID]roomPipeline{},
		alarmScan: newIndexScan(), ownerScan: newIndexScan(),
	}
}

func (l *leader) hasUnanswered(room protocol.RoomID) bool {
	return l.pipelines[room].unansweredCount > 0
}

func (l *leader) hasQueued() bool {
	return l.queues[classCommit].byteCount+l.queues[classOwnership].byteCount+l.queues[classBackground].byteCount > 0
}

func (l *leader) enqueueRequest(r request) {
	s := l.store
	pipeline := l.pipelines[r.Command.Room]
	if pipeline.queuedCount == 0 {
		pipeline.class = classifyRequest(r)
	}
	queue, storeBytes, share := &l.queues[pipeline.class], &s.proposer.queuedBytes[pipeline.class], roundShareBytes[pipeline.class]
	switch {
	case s.resources.isDiskFull:
		s.sendStatus(r, protocol.StatusDiskFull)
	case queue.byteCount >= maxQueuedRounds*share || *storeBytes >= maxStoreQueuedRounds*share:
		s.sendStatus(r, protocol.StatusBusy)
	default:
		pipeline.unansweredCount++
		pipeline.queuedCount++
		l.pipelines[r.Command.Room] = pipeline
		size := estimateSize(&r.Command)
		queue.requests.PushBack(r)
		queue.byteCount += size
		*storeBytes += size
		s.proposer.scheduleRound(l)
	}
}

// dequeueRound removes each queue's share and returns the requests as a round.
func (l *leader) dequeueRound() *round {
	next := &round{leader: l, startTime: l.store.loop.Now()}
	l.roundCount++
	for class := range classCount {
		queue, takenBytes := &l.queues[class], 0
		for queue.requests.Len() > 0 && takenBytes < roundShareBytes[class] {
			r := queue.requests.PopFront()
			takenBytes += estimateSize(&r.Command)
			pipeline := l.pipelines[r.Command.Room]
			pipeline.queuedCount--
			l.pipelines[r.Command.Room] = pipeline
			next.requests = append(next.requests, r)
		}
		queue.byteCount -= takenBytes
		l.store.proposer.queuedBytes[class] -= takenBytes
	}
	return next
}

func (l *leader) answerRequest(r request, result protocol.Result) {
	if pipeline := l.pipelines[r.Command.Room]; pipeline.unansweredCount == 1 {
		delete(l.pipelines, r.Command.Room)
	} else {
		pipeline.unansweredCount--
		l.pipelines[r.Command.Room] = pipeline
	}
	if r.Command.Operation == protocol.OpLoad && result.Status == protocol.StatusOK {
		l.store.loader.enqueueLoad(r)
	} else {
		l.store.sendResult(r, result)
	}
}

func (l *leader) refuseQueued() {
	for l.hasQueued() {
		l.dequeueRound().finish(protocol.StatusNotLeader)
	}
}

func classifyRequest(r request) commandClass {
	switch {
	case r.Background:
		return classBackground
	case r.Command.Operation == protocol.OpAcquire:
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
