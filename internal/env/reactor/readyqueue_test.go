package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
)

// timedQueue is a readyQueue on a virtual clock, on which each event takes half of minTimeSlice.
type timedQueue struct {
	readyQueue
	now env.Instant
}

func (q *timedQueue) addReadable(class readyClass, descriptors ...int) {
	for _, fd := range descriptors {
		q.addEvent(readiness{fd, readyConditions{isReadable: true}}, class)
	}
}

func (q *timedQueue) runIteration() (descriptors []int) {
	q.serveEvents(func() env.Instant { return q.now }, func(event readiness) {
		q.now = q.now.Add(minTimeSlice / 2)
		descriptors = append(descriptors, event.fd)
	})
	return descriptors
}

func TestIterationServesAllControlLinksAndOneSliceOfEachOtherClass(t *testing.T) {
	var q timedQueue
	q.addReadable(classResumed, 30, 31, 32)
	q.addReadable(classDefault, 20, 21, 22)
	q.addReadable(classLink, 10, 11, 12, 13, 14, 15, 16, 17, 18)
	q.addReadable(classControl, 0, 1, 2)
	require.Equal(t, []int{0, 1, 2, 10, 11, 12, 13, 14, 15, 16, 17, 20, 21, 30, 31}, q.runIteration())

	q.addReadable(classLink, 10, 11, 12, 13, 14, 15, 16, 17, 18) // The poller reports them again, in the same order.
	require.Equal(t, []int{18, 10, 11, 12, 13, 14, 15, 16, 22, 32}, q.runIteration())
	require.False(t, q.isEmpty())
	require.Equal(t, []int{17}, q.runIteration())
	require.True(t, q.isEmpty())
}

func TestIterationAfterASuspensionReadsAllLinks(t *testing.T) {
	var q timedQueue
	q.addReadable(classLink, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
	q.now = q.now.Add(time.Second)
	require.Len(t, q.runIteration(), 12)
}

func TestPreemptionDoesNotEndASlice(t *testing.T) {
	var q timedQueue
	q.addReadable(classLink, 0, 1, 2, 3)
	q.serveEvents(func() env.Instant { return q.now }, func(readiness) { q.now = q.now.Add(50 * time.Millisecond) })
	require.True(t, q.isEmpty())
}

func TestQueuedDescriptorAccumulatesConditions(t *testing.T) {
	var q readyQueue
	q.addEvent(readiness{7, readyConditions{isReadable: true}}, classDefault)
	q.addEvent(readiness{7, readyConditions{isWritable: true}}, classDefault)
	var events []readiness
	q.serveEvents(func() env.Instant { return 0 }, func(event readiness) { events = append(events, event) })
	require.Equal(t, []readiness{{7, readyConditions{isReadable: true, isWritable: true}}}, events)
}

func TestQuietDescriptorWaitsForNoRoundOfBusyOnes(t *testing.T) {
	var q timedQueue
	q.now = q.now.Add(quietTime)
	q.runIteration()
	busyDescriptors := []int{0, 1, 2, 3, 4, 5, 6, 7}
	q.addReadable(classDefault, busyDescriptors...)
	for !q.isEmpty() {
		q.runIteration()
	}
	q.addReadable(classDefault, busyDescriptors...)
	q.addReadable(classDefault, 8)
	require.Equal(t, []int{8, 0, 1}, q.runIteration())
}
