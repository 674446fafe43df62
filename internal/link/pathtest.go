package link

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// connectTimeout is how long a TCP connect may take beyond two typical round trips.
const connectTimeout = 50 * time.Millisecond

func isTestClass(class protocol.LinkClass) bool {
	return class == protocol.ClassConnectTest || class == protocol.ClassHandshakeTest
}

// testPath calls report when the node at address has answered a test of class over
// path, or probably will not. The latter can be repeated, before or after an answer.
func (e *Endpoint) testPath(address, path string, class protocol.LinkClass, report func(hasAnswered bool)) (cancel func()) {
	if path == directPath && class == protocol.ClassConnectTest {
		return e.testConnect(address, report)
	}
	l := e.dialPath(address, path, expectedPeer{}, class, testHandler(report))
	l.watchConnect(e.getConnectTimeout(), func() { report(false) })
	timer := e.loop.AfterFunc(l.getTolerance(), func() { report(false) })
	return func() {
		timer.Stop()
		l.handler = nil
		l.Fail(nil)
	}
}

func (e *Endpoint) getConnectTimeout() time.Duration { return connectTimeout + 2*e.typicalRoundTrip }

// testHandler waits for the other end to close the link, which it does after its Hello.
type testHandler func(hasAnswered bool)

func (testHandler) OnMessage(*Link, protocol.Message) {}
func (h testHandler) OnClose(l *Link, _ error)        { h(l.IsEstablished()) }

// testConnect is testPath for a direct connect. It polls, because a connection has no event for the end of its handshake.
func (e *Endpoint) testConnect(address string, report func(isConnected bool)) (cancel func()) {
	const pollInterval = connectTimeout / 10
	t, remainingPollCount := &connectTest{report: report}, int(e.getConnectTimeout()/pollInterval)
	t.conn = e.loop.Dial(address, t)
	t.timer = env.Repeat(e.loop, pollInterval, func() {
		remainingPollCount--
		if !t.conn.IsConnecting() && t.conn.RemoteAddr().IsValid() { // a failed dial has no address, and its OnClose may not have run yet
			t.cancelTest()
			report(true)
		} else if remainingPollCount == 0 {
			report(false)
		}
	})
	return t.cancelTest
}

type connectTest struct {
	conn   env.Conn
	timer  env.Timer
	report func(isConnected bool)
}

func (t *connectTest) cancelTest() {
	t.timer.Stop()
	t.conn.Abort()
}

func (*connectTest) OnData([]byte) {}
func (*connectTest) OnDrained()    {}

func (t *connectTest) OnClose(error) {
	t.timer.Stop()
	t.report(false)
}
