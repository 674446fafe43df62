package gateway

import "github.com/mabrook-studio/roomd/internal/env"

// requestQueue makes the HTTP requests of a stream take turns with its sockets. Beyond maxUnsentFrames, they are at most half
// of the unsent events. The others wait outside the event queue, so that frames overtake them, and one that expires never runs.
//
// The invariant is that the last waitingRequestCount of requests, and no others, have a waitingEvent.
type requestQueue struct {
	requests            []*httpConn // waiting for a response, in order of arrival
	waitingRequestCount int32
	unsentRequestCount  int32 // in the event queue
}

// addRequest accepts event, which is the request of c.
func (st *stream) addRequest(c *httpConn, event *retainedEvent) {
	event.acceptance = newAcceptance(st.worker.loop.Now())
	c.waitingEvent = event
	st.accountEvent(event, +1)
	st.requests = append(st.requests, c)
	st.waitingRequestCount++
	st.admitRequests()
}

func (q *requestQueue) getFirstWaitingRequest() *httpConn {
	return q.requests[len(q.requests)-int(q.waitingRequestCount)]
}

// takeWaitingEvent ends the wait of c, which must be the first waiting request or leave st.requests.
func (st *stream) takeWaitingEvent(c *httpConn) retainedEvent {
	event := c.waitingEvent
	c.waitingEvent = nil
	st.accountEvent(event, -1)
	st.waitingRequestCount--
	return *event
}

// admitRequests must follow each decrease of unsentRequestCount that leaves requests waiting.
func (st *stream) admitRequests() {
	unsentOtherCount := int32(len(st.events)-st.sentCount) - st.unsentRequestCount
	for st.waitingRequestCount > 0 && st.unsentRequestCount < max(maxUnsentFrames, unsentOtherCount) {
		st.unsentRequestCount++
		st.appendWaitingEvent(st.takeWaitingEvent(st.getFirstWaitingRequest()))
	}
}

// expireWaitingRequests is a part of an expiry scan.
func (st *stream) expireWaitingRequests(now env.Instant) {
	for st.waitingRequestCount > 0 {
		c := st.getFirstWaitingRequest()
		reason, isOverdue := st.checkWait(st.classifyWait(c.waitingEvent), false, now)
		if !isOverdue {
			return
		}
		c.failRequest(reason)
	}
}
