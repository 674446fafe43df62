package reactor

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// minTimeSlice is the time for which an iteration serves one class, if that has more ready descriptors.
	minTimeSlice = 5 * time.Millisecond
	// minLinkTimeSlice is longer, because links carry the answers to work that the loop has accepted, and clients only add more.
	minLinkTimeSlice = 4 * minTimeSlice
	// maxEventTime bounds what one event takes from its slice. A longer one usually includes a time in which the process
	// had no CPU. If that ended the slice, a starved loop would read one link per iteration, and the others only after seconds.
	maxEventTime = minTimeSlice / 2
	quietTime    = 250 * time.Millisecond
	// After a suspension, the slice is 1/suspensionDivisor of its length. The loop then
	// reads what arrived meanwhile, before its timers conclude that the peers were silent.
	suspensionDivisor = 16
)

// readyClass ranks a ready descriptor. An iteration serves the classes in this order.
type readyClass uint8

const (
	// classControl has the links for heartbeats and views. Their messages are small, so the class has no time limit.
	classControl readyClass = iota
	// classLink has the links for edits.
	classLink
	// classQuiet has the descriptors of classDefault that have not been served for quietTime, so that they wait for no round of the busy ones.
	classQuiet
	// classDefault has clients, listeners and bulk transfers.
	classDefault
	// classResumed has the connections whose handler has postponed this read, and so expects no prompt one.
	classResumed

	classCount
)

// readyQueue bounds an iteration by time. It holds the descriptors that the poller has reported and the loop has not served.
//
// The invariant is that a descriptor is queued at most once, so each class is served round-robin. Each class has its own
// time slice, so none starves.
//
// For example, 120,000 clients disconnect at once, and a host's links hold a second's worth of close events. The host
// reads them for one slice, sends its heartbeat and its commits, reads the controller's reply, and continues.
type readyQueue struct {
	classes [classCount]deque.Deque[int]
	// conditions is indexed by descriptor. An element is zero unless its descriptor is queued.
	conditions []readyConditions
	// serveTimes is indexed by descriptor, and has the time at which each was last served.
	serveTimes []env.Instant
	// queueTimes is indexed by descriptor, and has the pollTime at which each was last queued.
	queueTimes []env.Instant
	// pollTime is that of the latest result of the poller.
	pollTime env.Instant
	// lastStartTime is that of the last call to serveEvents.
	lastStartTime env.Instant
}

// addEvent queues the descriptor of event. If that is already queued, it keeps its position.
func (q *readyQueue) addEvent(event readiness, class readyClass) {
	if missingCount := event.fd + 1 - len(q.conditions); missingCount > 0 {
		q.conditions = append(q.conditions, make([]readyConditions, missingCount)...)
		q.serveTimes = append(q.serveTimes, make([]env.Instant, missingCount)...)
		q.queueTimes = append(q.queueTimes, make([]env.Instant, missingCount)...)
	}
	if class == classDefault && q.lastStartTime.Sub(q.serveTimes[event.fd]) >= quietTime {
		class = classQuiet
	}
	queued := &q.conditions[event.fd]
	if *queued == (readyConditions{}) {
		q.classes[class].PushBack(event.fd)
		q.queueTimes[event.fd] = q.pollTime
	}
	queued.isReadable = queued.isReadable || event.isReadable
	queued.isWritable = queued.isWritable || event.isWritable
	queued.hasError = queued.hasError || event.hasError
}

func (q *readyQueue) isEmpty() bool {
	for class := range q.classes {
		if q.classes[class].Len() > 0 {
			return false
		}
	}
	return true
}

// serveEvents passes one iteration's events to handleEvent, which may add more.
func (q *readyQueue) serveEvents(getTime func() env.Instant, handleEvent func(readiness)) {
	now := getTime()
	timeSlice := max(minTimeSlice, now.Sub(q.lastStartTime)/suspensionDivisor)
	q.lastStartTime = now
	for class := range classCount {
		descriptors := &q.classes[class]
		remainingTime := timeSlice
		if class == classLink {
			remainingTime = max(timeSlice, minLinkTimeSlice)
		}
		for servedCount := 0; descriptors.Len() > 0; servedCount++ {
			if isSliceOver := remainingTime <= 0 || servedCount >= maxEventsPerWait; isSliceOver && class != classControl {
				break
			}
			fd := descriptors.PopFront()
			event := readiness{fd, q.conditions[fd]}
			q.conditions[fd] = readyConditions{}
			q.serveTimes[fd] = now
			handleEvent(event)
			startTime := now
			now = getTime()
			remainingTime -= min(now.Sub(startTime), maxEventTime)
		}
	}
}
