package loadgen

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
)

// waitingSocket has waited for a frame since time zero.
type waitingSocket struct {
	Socket
	monitor           pathMonitor
	now, lastDataTime time.Duration
	conn              statusConn
	onPong            func()
	pongCount         int
	events            []string
}

type statusConn struct {
	env.Conn
	status env.TCPStatus
}

func (c statusConn) GetTCPStatus() env.TCPStatus { return c.status }

func newWaitingSocket(r *route, now time.Duration) *waitingSocket {
	s := &waitingSocket{now: now}
	s.monitor = pathMonitor{socket: s, route: r, observe: func(record *history.Record) {
		if record.Kind != history.KindPathSample {
			s.events = append(s.events, fmt.Sprint(record.Kind, " ", s.now-record.Age))
		}
	}}
	return s
}

func (s *waitingSocket) Conn() env.Conn         { return s.conn }
func (s *waitingSocket) SendPing(onPong func()) { s.onPong = onPong }
func (s *waitingSocket) SendPong()              { s.pongCount++ }

// waitUntil runs the monitor. The kernel reports timeouts after lastAckTime.
func (s *waitingSocket) waitUntil(end, lastAckTime time.Duration) {
	for s.now < end {
		s.now += pathCheckInterval
		s.conn.status.UnresponsiveDuration, s.conn.status.DataAge = max(s.now-lastAckTime, 0), s.now-s.lastDataTime
		if s.now <= lastAckTime {
			s.conn.status.AckedBytes = uint64(s.pongCount)
		}
		s.monitor.checkPath(0, s.now)
	}
}

func TestGatewayThatAcknowledgesButIsSilentIsNoOutage(t *testing.T) {
	s := newWaitingSocket(new(route), 0)
	s.waitUntil(time.Minute, never)
	assert.Empty(t, s.events)
	assert.Nil(t, s.onPong, "a pong could flush output that the gateway forgot")
	assert.Equal(t, 60, s.pongCount)
}

func TestOutageLastsFromTheLastAcknowledgmentToThePong(t *testing.T) {
	s := newWaitingSocket(new(route), 2*time.Second)
	s.waitUntil(9*time.Second, time.Second)
	s.waitUntil(12*time.Second, never)
	s.onPong()
	assert.Equal(t, []string{"path-down 1s", "path-up 12s"}, s.events)
}

func TestSilenceCountsAsAnOutageOnlyDuringTheBackoff(t *testing.T) {
	shared := new(route)
	sender, receiver := newWaitingSocket(shared, 0), newWaitingSocket(shared, 10*time.Second)
	sender.waitUntil(8*time.Second, 0)
	sender.waitUntil(time.Minute, never)
	receiver.waitUntil(time.Minute, never)
	assert.Equal(t, []string{"path-down 0s", "path-up 17s"}, sender.events)
	assert.Equal(t, []string{"path-down 10.25s", "path-up 17s"}, receiver.events)
}

func TestAnsweredPingsAreNoOutageDuringTheBackoff(t *testing.T) {
	s := newWaitingSocket(&route{lastFailureTime: time.Minute, backoffEnd: time.Minute}, 0)
	for s.now < time.Minute {
		s.waitUntil(s.now+pathCheckInterval, never)
		s.onPong()
	}
	assert.Empty(t, s.events)
}

// A gateway that overflows its packet queue causes such timeouts.
func TestTimeoutsBesideAcknowledgedProbesAreNoOutage(t *testing.T) {
	shared := new(route)
	congested, stalled := newWaitingSocket(shared, 0), newWaitingSocket(shared, 0)
	for now := pathCheckInterval; now < time.Minute; now += pathCheckInterval {
		congested.waitUntil(now, 0)
		stalled.waitUntil(now, never)
	}
	assert.Empty(t, congested.events)
	assert.Empty(t, stalled.events)
}

func TestSocketThatReceivedDataAfterTheFailureIsNotInBackoff(t *testing.T) {
	shared := new(route)
	newWaitingSocket(shared, 0).waitUntil(time.Minute, 0)
	stalled := newWaitingSocket(shared, 70*time.Second)
	stalled.lastDataTime = stalled.now
	stalled.waitUntil(2*time.Minute, never)
	assert.Empty(t, stalled.events)
	assert.Nil(t, stalled.onPong)
}

func TestBackoffAfterTheGatewaysDataDelaysOnlyUnacknowledgedInput(t *testing.T) {
	shared := new(route)
	s := newWaitingSocket(shared, 0)
	s.waitUntil(pathCheckInterval, never)
	s.conn.status.WrittenBytes = 100
	s.conn.status.AwaitsRetransmission = true
	s.waitUntil(8*time.Second, pathCheckInterval)
	for s.now < 14*time.Second {
		s.lastDataTime = s.now + pathCheckInterval
		s.waitUntil(s.lastDataTime, never)
	}
	s.onPong()
	assert.Equal(t, []string{"path-down 250ms", "input-delay 250ms", "path-up 8.5s", "input-resume 14s"}, s.events)
	assert.Equal(t, 8*time.Second, shared.lastFailureTime)
}

func TestBackoffWithoutAFailureOfTheRouteIsNoInputDelay(t *testing.T) {
	s := newWaitingSocket(new(route), 0)
	s.conn.status.AwaitsRetransmission = true
	s.waitUntil(time.Minute, never)
	assert.Empty(t, s.events)
}

// The edit of time zero is acknowledged at 100 ms. A later cursor is lost, before the monitor first reads the kernel's state.
func TestInputDelayOmitsFramesThatWereAcknowledgedBeforeTheFirstCheck(t *testing.T) {
	s := newWaitingSocket(new(route), minProbedWait)
	s.conn.status = env.TCPStatus{WrittenBytes: 200, AckedBytes: 100, MinRoundTrip: 20 * time.Millisecond, AwaitsRetransmission: true}
	s.waitUntil(8*time.Second, 100*time.Millisecond)
	for s.now < 10*time.Second {
		s.lastDataTime = s.now + pathCheckInterval
		s.conn.status.UnresponsiveDuration, s.conn.status.DataAge = 0, 0
		s.now = s.lastDataTime
		s.monitor.checkPath(0, s.now)
	}
	assert.Equal(t, []string{"path-down 100ms", "input-delay 80ms", "path-up 8.5s"}, s.events)
}

// The edit of time zero is acknowledged, and a later one is lost. The gateway's data is arriving, so the kernel reports no unresponsive time.
func TestInputDelayOmitsAnAcknowledgedEditWhileDataArrives(t *testing.T) {
	for ackedBytes, expectedEvent := range map[uint64]string{99: "input-delay 0s", 100: "input-delay 1ms", 199: "input-delay 1ms"} {
		s := newWaitingSocket(&route{lastFailureTime: time.Second, backoffEnd: time.Minute}, minProbedWait)
		s.monitor.recordRequestWrite(requestWrite{time.Millisecond, 100}, 1)
		s.monitor.recordRequestWrite(requestWrite{100 * time.Millisecond, 200}, 2)
		s.conn.status = env.TCPStatus{WrittenBytes: 200, AckedBytes: ackedBytes, AwaitsRetransmission: true}
		s.monitor.checkPath(0, s.now)
		assert.Contains(t, s.events, expectedEvent)
	}
}

func TestMonitorKeepsOnlyTheWritesOfUnansweredRequests(t *testing.T) {
	var monitor pathMonitor
	for index, unansweredCount := range []int{1, 2, 3, 3, 2} {
		monitor.recordRequestWrite(requestWrite{endOffset: uint64(index)}, unansweredCount)
	}
	assert.Equal(t, []requestWrite{{endOffset: 3}, {endOffset: 4}}, monitor.requestWrites)
}

// The gateway's data arrives once, at 8 s. The ping is behind the lost segment, so the path stays down until that is repeated.
func TestInputDelayBeginsIfDataArrivesWhileThePathIsDown(t *testing.T) {
	s := newWaitingSocket(new(route), 0)
	s.conn.status = env.TCPStatus{WrittenBytes: 100, AwaitsRetransmission: true}
	s.waitUntil(8*time.Second, 0)
	assert.Equal(t, []string{"path-down 0s"}, s.events)
	s.lastDataTime = s.now + time.Millisecond
	s.waitUntil(12*time.Second, 0)
	s.onPong()
	assert.Equal(t, []string{"path-down 0s", "input-delay 0s", "path-up 12s", "input-resume 12s"}, s.events)
}
