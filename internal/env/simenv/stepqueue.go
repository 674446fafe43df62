package simenv

import "github.com/mabrook-studio/roomd/internal/env"

// heapArity is the number of children of a heap node. Four halve the depth of a binary heap.
const heapArity = 4

// step is a callback that runs in process, or outside any process if that is nil.
type step struct {
	process  *Process
	callback func()
}

// stepKey orders steps by time, and those with the same time by insertion.
type stepKey struct {
	time      env.Instant
	id        uint64
	stepIndex int
}

func (k stepKey) isBefore(other stepKey) bool {
	return k.time < other.time || k.time == other.time && k.id < other.id
}

// stepQueue is a priority queue. Unlike container/heap, it does not allocate per step,
// and its heap has no pointers, so reordering it needs no write barriers.
type stepQueue struct {
	heap        []stepKey
	steps       []step
	freeIndexes []int // of steps
	lastID      uint64
}

func (q *stepQueue) hasStepBy(deadline env.Instant) bool {
	return len(q.heap) > 0 && q.heap[0].time <= deadline
}

func (q *stepQueue) pushStep(time env.Instant, s step) {
	q.lastID++
	key := stepKey{time: time, id: q.lastID, stepIndex: q.storeStep(s)}
	q.heap = append(q.heap, key)
	heap, index := q.heap, len(q.heap)-1
	for index > 0 {
		parent := (index - 1) / heapArity
		if !key.isBefore(heap[parent]) {
			break
		}
		heap[index] = heap[parent]
		index = parent
	}
	heap[index] = key
}

func (q *stepQueue) storeStep(s step) (stepIndex int) {
	if len(q.freeIndexes) == 0 {
		q.steps = append(q.steps, s)
		return len(q.steps) - 1
	}
	stepIndex = q.freeIndexes[len(q.freeIndexes)-1]
	q.freeIndexes = q.freeIndexes[:len(q.freeIndexes)-1]
	q.steps[stepIndex] = s
	return stepIndex
}

// popStep removes the earliest step. The queue must not be empty.
func (q *stepQueue) popStep() (env.Instant, step) {
	first, last := q.heap[0], q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	if len(q.heap) > 0 {
		replaceRoot(q.heap, last)
	}
	s := q.steps[first.stepIndex]
	q.steps[first.stepIndex] = step{}
	q.freeIndexes = append(q.freeIndexes, first.stepIndex)
	return first.time, s
}

func replaceRoot(heap []stepKey, key stepKey) {
	index := 0
	for firstChild := 1; firstChild < len(heap); firstChild = index*heapArity + 1 {
		earliest := firstChild
		for child := firstChild + 1; child < min(firstChild+heapArity, len(heap)); child++ {
			if heap[child].isBefore(heap[earliest]) {
				earliest = child
			}
		}
		if !heap[earliest].isBefore(key) {
			break
		}
		heap[index] = heap[earliest]
		index = earliest
	}
	heap[index] = key
}
