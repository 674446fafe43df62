package loadgen

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
)

const (
	// A first probe after minProbedWait times out and is noticed within the handoff deadline.
	minProbedWait      = 500 * time.Millisecond
	pathCheckInterval  = 250 * time.Millisecond
	probeInterval      = time.Second
	pathSampleInterval = 500 * time.Millisecond
	// initialRetransmissionTimeout is that of RFC 6298.
	initialRetransmissionTimeout = time.Second
)

// route is the network between the generator and one gateway machine.
type route struct {
	// joinedSocketCount covers all loops.
	joinedSocketCount atomic.Int64

	mutex sync.Mutex
	// backoffEnd is the latest time at which the machine's TCP may first retransmit after a
	// failure. Each timeout doubles the next, so it lasts as long again as the failure.
	backoffEnd time.Duration
	// lastAckTime and lastFailureTime are the latest on any socket.
	lastAckTime, lastFailureTime time.Duration
}

func (r *route) recordAck(ackTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastAckTime = max(r.lastAckTime, ackTime)
}

func (r *route) hasRecentAck(now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now-r.lastAckTime <= probeInterval
}

// recordTimeout notes that a socket has been unresponsive for duration. That is no failure of the route
// while other sockets get acknowledgments: a gateway that overflows a packet queue causes timeouts too.
func (r *route) recordTimeout(now, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ackAge := now - r.lastAckTime; ackAge > probeInterval {
		r.lastFailureTime = max(r.lastFailureTime, now)
		r.backoffEnd = max(r.backoffEnd, now+min(duration, ackAge+probeInterval)+initialRetransmissionTimeout)
	}
}

// isInBackoff reports whether a failure can still delay a segment that was first sent after sendTime.
func (r *route) isInBackoff(sendTime, now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now < min(r.backoffEnd, 2*r.lastFailureTime-sendTime+initialRetransmissionTimeout)
}

// pathMonitor records whether a socket that waits for a frame is cut off from its gateway. That needs a failure
// of the route, in which the gateway's kernel acknowledges nothing on any socket. It would, however slow the gateway
// process is. The probe is a pong, so that it causes no output that could hide a defect. The socket is then cut off:
//
//   - until the kernel acknowledges the segment that timed out, and
//   - while its ping is unanswered, if the gateway's TCP may be in backoff on this socket.
//
// After such a failure, the gateway's data can arrive while the client's TCP still waits to retransmit. That
// is an input delay. It excuses only the frames that the gateway lacks, and is no evidence about the route.
type pathMonitor struct {
	socket  Socket
	route   *route
	observe func(*history.Record)

	lastCheckTime, nextProbeTime time.Duration
	nextSampleTime               time.Duration
	ackedBytes                   uint64 // at lastCheckTime
	writtenBytes                 uint64 // at lastCheckTime
	// requestWrites has the latest writes with requests, in order. They include every unanswered request.
	requestWrites []requestWrite
	// ackedSendTime is a time before which all that the socket sent counts as acknowledged.
	ackedSendTime                         time.Duration
	isPingPending, isDown, isInputDelayed bool
	// hasSample says that the socket has waited for minProbedWait since its last frame with a version.
	hasSample bool
}

// requestWrite says that the requests that were sent before time end at endOffset of the TCP stream.
type requestWrite struct {
	time      time.Duration
	endOffset uint64
}

// recordRequestWrite follows a write with at least one request, which unansweredCount includes.
func (m *pathMonitor) recordRequestWrite(write requestWrite, unansweredCount int) {
	if answeredCount := len(m.requestWrites) + 1 - max(unansweredCount, 1); answeredCount == len(m.requestWrites) {
		m.requestWrites = m.requestWrites[:0] // keeps the array
	} else if answeredCount > 0 {
		m.requestWrites = m.requestWrites[answeredCount:]
	}
	m.requestWrites = append(m.requestWrites, write)
}

// checkPath is called every pathCheckInterval while the socket waits.
func (m *pathMonitor) checkPath(waitStart, now time.Duration) {
	status := env.GetTCPStatus(m.socket.Conn())
	if status.AckedBytes > m.ackedBytes {
		m.route.recordAck(min(now, m.lastCheckTime+pathCheckInterval))
	}
	hasDataInOutage := m.isDown && status.DataAge < now-m.lastCheckTime
	m.recordProgress(status, now)
	failureDuration := min(status.UnresponsiveDuration, now-waitStart)
	if failureDuration > 0 {
		m.route.recordTimeout(now, failureDuration)
		if !m.isDown && !m.route.isInBackoff(0, now) {
			failureDuration = 0
		}
	}
	isInBackoff := m.route.isInBackoff(now-status.DataAge, now)
	if isInBackoff && m.isPingPending {
		failureDuration = max(failureDuration, pathCheckInterval)
	}
	followsFailure := m.isDown || m.isInputDelayed || m.route.isInBackoff(0, now)
	m.recordState(failureDuration)
	m.recordInputDelay(status.AwaitsRetransmission && followsFailure, hasDataInOutage, now)
	m.recordSample(status, isInBackoff, now)
	switch {
	case now < m.nextProbeTime && !m.isDown && !m.isInputDelayed:
		return
	case (isInBackoff || m.isDown || m.isInputDelayed) && !m.isPingPending:
		m.isPingPending = true
		m.socket.SendPing(func() {
			m.isPingPending = false
			m.recordState(0)
			m.endInputDelay()
		})
	case !m.isDown && !m.isInputDelayed:
		m.socket.SendPong()
	}
	m.nextProbeTime = now + probeInterval
}

func (m *pathMonitor) recordProgress(status env.TCPStatus, now time.Duration) {
	if status.AckedBytes >= status.WrittenBytes {
		m.ackedSendTime = now
	} else if status.AckedBytes >= m.writtenBytes {
		m.ackedSendTime = max(m.ackedSendTime, m.lastCheckTime)
	}
	// The first check of a wait can find a failure that began after the awaited frame had arrived.
	if status.AckedBytes > m.ackedBytes && status.UnresponsiveDuration > 0 {
		m.ackedSendTime = max(m.ackedSendTime, now-status.UnresponsiveDuration-status.MinRoundTrip)
	}
	for _, write := range m.requestWrites {
		if status.AckedBytes >= write.endOffset {
			m.ackedSendTime = max(m.ackedSendTime, write.time)
		}
	}
	m.ackedBytes = status.AckedBytes
	m.writtenBytes = status.WrittenBytes
	m.lastCheckTime = now
}

// recordInputDelay begins no delay while the path is down, which excuses every wait, unless the gateway's data has arrived meanwhile.
// That data can end a handoff, which a frame that reaches the gateway later does not overlap.
func (m *pathMonitor) recordInputDelay(isDelayed, hasDataInOutage bool, now time.Duration) {
	if !isDelayed {
		m.endInputDelay()
	} else if !m.isInputDelayed && (!m.isDown || hasDataInOutage) {
		m.isInputDelayed = true
		m.observe(&history.Record{Kind: history.KindInputDelay, Age: now - m.ackedSendTime})
	}
}

func (m *pathMonitor) endInputDelay() {
	if m.isInputDelayed {
		m.isInputDelayed = false
		m.observe(&history.Record{Kind: history.KindInputResume})
	}
}

func (m *pathMonitor) recordState(failureDuration time.Duration) {
	wasDown := m.isDown
	m.isDown = failureDuration > 0
	switch {
	case m.isDown && !wasDown:
		m.observe(&history.Record{Kind: history.KindPathDown, Age: failureDuration})
	case !m.isDown && wasDown:
		m.observe(&history.Record{Kind: history.KindPathUp})
	}
}

// recordSample describes a wait that counts against the socket's limits. Unacknowledged
// bytes show that the gateway lacks some input, and segments out of order that it has written more output.
func (m *pathMonitor) recordSample(status env.TCPStatus, isInBackoff bool, now time.Duration) {
	if m.isDown || now < m.nextSampleTime {
		return
	}
	m.nextSampleTime = now + pathSampleInterval
	m.hasSample = true
	m.observe(&history.Record{Kind: history.KindPathSample, Detail: fmt.Sprintf(
		"unacknowledged_bytes=%d retransmission_timeout=%v unresponsive=%v data_age=%v out_of_order=%d route_in_backoff=%t ping_pending=%t",
		status.WrittenBytes-min(status.AckedBytes, status.WrittenBytes), status.RetransmissionTimeout, status.UnresponsiveDuration,
		status.DataAge, status.OutOfOrderCount, isInBackoff, m.isPingPending)})
}
