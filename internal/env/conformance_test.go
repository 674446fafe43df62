package env_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/env/tlsconn"
)

const timeout = 30 * time.Second

// fixture is an implementation of the interfaces. The simulator is only useful
// if it behaves like the reactor, so each test runs on all of them.
type fixture struct {
	loop, otherLoop      env.Loop
	call                 func(callback func())
	waitUntil            func(condition func() bool)
	serverTLS, clientTLS *tls.Config
}

func newReactorFixture(t *testing.T) *fixture {
	startLoop := func() *reactor.Loop {
		loop, err := reactor.Start()
		require.NoError(t, err)
		t.Cleanup(loop.Stop)
		return loop
	}
	loop := startLoop()
	return &fixture{loop: loop, otherLoop: startLoop(), call: loop.Call, waitUntil: func(condition func() bool) {
		t.Helper()
		require.Eventually(t, func() (holds bool) {
			loop.Call(func() { holds = condition() })
			return holds
		}, timeout, time.Millisecond)
	}}
}

func newTLSFixture(t *testing.T) *fixture {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	f := newReactorFixture(t)
	f.serverTLS = certificateSource.TLS
	f.clientTLS = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	f.clientTLS.ServerName = "example.com"
	return f
}

func forEachFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("reactor", func(t *testing.T) { test(t, newReactorFixture(t)) })
	t.Run("batched sends", func(t *testing.T) {
		f := newReactorFixture(t)
		if err := f.loop.(*reactor.Loop).EnableSendBatching(); err != nil {
			t.Skip(err)
		}
		test(t, f)
	})
	t.Run("tls", func(t *testing.T) { test(t, newTLSFixture(t)) })
	t.Run("simenv", func(t *testing.T) {
		world := simenv.NewWorld(1)
		process := world.NewProcess("machine")
		test(t, &fixture{
			loop: process, otherLoop: process,
			call:      func(callback func()) { callback() },
			waitUntil: func(condition func() bool) { require.True(t, world.RunUntil(timeout, condition)) },
		})
	})
}

type recorder struct {
	conn       env.Conn
	received   []byte
	drainCount int
	closeError error
	onData     func(data []byte)
}

func (r *recorder) OnDrained()        { r.drainCount++ }
func (r *recorder) OnClose(err error) { r.closeError = err }

func (r *recorder) OnData(data []byte) {
	r.received = append(r.received, data...)
	if r.onData != nil {
		r.onData(data)
	}
}

// dial starts a connection. server.conn is set once it has been accepted.
func (f *fixture) dial(t *testing.T) (client, server *recorder) {
	client, server = &recorder{}, &recorder{}
	f.call(func() {
		listener, err := f.loop.Listen("127.0.0.1:0", func(conn env.Conn) env.ConnHandler {
			server.conn = conn
			if f.serverTLS == nil {
				return server
			}
			secured := tlsconn.Server(f.loop, conn, f.serverTLS, server)
			server.conn = secured
			return secured.TransportHandler()
		})
		require.NoError(t, err)
		raw := f.loop.Dial(listener.Addr(), client)
		client.conn = raw
		if f.clientTLS != nil {
			secured := tlsconn.Client(f.loop, raw, f.clientTLS, client)
			raw.SetHandler(secured.TransportHandler())
			client.conn = secured
		}
	})
	return client, server
}

// connect returns both ends of a connection that has carried data.
func (f *fixture) connect(t *testing.T) (client, server *recorder) {
	client, server = f.dial(t)
	f.call(func() { client.conn.Write([]byte("hello")) })
	f.waitUntil(func() bool { return string(server.received) == "hello" })
	f.call(func() { server.received, client.drainCount = nil, 0 })
	return client, server
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestSmallWritesToManyConnectionsArriveInOrder(t *testing.T) {
	const connectionCount, writeSize = 70, 1000
	data := newRandomBytes(32 << 20)
	forEachFixture(t, func(t *testing.T, f *fixture) {
		var clients, servers [connectionCount]*recorder
		var writtenSizes [connectionCount]int
		for index := range clients {
			clients[index], servers[index] = f.connect(t)
		}
		writeChunk := func(index int) {
			clients[index].conn.Write(data[index+writtenSizes[index]:][:writeSize])
			writtenSizes[index] += writeSize
		}
		f.call(func() {
			for clients[0].conn.Buffered() == 0 {
				writeChunk(0)
			}
			for index := range 3 * connectionCount {
				writeChunk(index % connectionCount)
			}
			clients[connectionCount-1].conn.Close()
		})
		for index, server := range servers {
			f.waitUntil(func() bool { return bytes.Equal(server.received, data[index:][:writtenSizes[index]]) })
		}
	})
}

func TestPausedReaderMakesWriterBuffer(t *testing.T) {
	data := newRandomBytes(32 << 20)
	forEachFixture(t, func(t *testing.T, f *fixture) {
		client, server := f.connect(t)
		hasWaited := false
		f.call(func() {
			server.conn.SetReadPaused(true)
			client.conn.Write(data)
			f.loop.AfterFunc(50*time.Millisecond, func() { hasWaited = true })
		})
		f.waitUntil(func() bool { return hasWaited })
		f.call(func() {
			assert.Positive(t, client.conn.Buffered())
			assert.Empty(t, server.received)
			server.conn.SetReadPaused(false)
		})
		f.waitUntil(func() bool { return len(server.received) == len(data) && client.drainCount == 1 })
		assert.True(t, bytes.Equal(data, server.received))
	})
}

func TestCloseSendsBacklogDespiteUnreadInput(t *testing.T) {
	data := newRandomBytes(8 << 20)
	forEachFixture(t, func(t *testing.T, f *fixture) {
		client, server := f.connect(t)
		f.call(func() {
			client.conn.Write([]byte("never read"))
			server.conn.Write(data)
			server.conn.Close()
		})
		f.waitUntil(func() bool { return client.closeError != nil })
		assert.ErrorIs(t, client.closeError, io.EOF)
		assert.True(t, bytes.Equal(data, client.received))
		assert.Empty(t, server.received)
		assert.NoError(t, server.closeError)
	})
}

// inputEndWriter writes "last" when its input ends. With needsPause, it first pauses reads, and writes when that end is reported again.
type inputEndWriter struct {
	*recorder
	loop       env.Loop
	needsPause bool
}

func (w *inputEndWriter) OnInputEnd() {
	if !w.needsPause {
		w.conn.Write([]byte("last"))
		return
	}
	w.needsPause = false
	w.conn.SetReadPaused(true)
	w.loop.AfterFunc(10*time.Millisecond, func() { w.conn.SetReadPaused(false) })
}

func TestWriteAtTheEndOfInputReachesAHalfClosedPeer(t *testing.T) {
	for name, test := range map[string]struct{ usesTLS, sendsAlert, needsPause bool }{
		"TCP":                                 {},
		"TLS":                                 {usesTLS: true},
		"TLS with close_notify":               {usesTLS: true, sendsAlert: true},
		"TCP after a pause":                   {needsPause: true},
		"TLS after a pause":                   {usesTLS: true, needsPause: true},
		"TLS with close_notify after a pause": {usesTLS: true, sendsAlert: true, needsPause: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTLSFixture(t)
			var address string
			f.call(func() {
				listener, err := f.loop.Listen("127.0.0.1:0", func(conn env.Conn) env.ConnHandler {
					server := &inputEndWriter{recorder: &recorder{conn: conn}, loop: f.loop, needsPause: test.needsPause}
					if !test.usesTLS {
						return server
					}
					secured := tlsconn.Server(f.loop, conn, f.serverTLS, server)
					server.conn = secured
					return secured.TransportHandler()
				})
				require.NoError(t, err)
				address = listener.Addr()
			})
			raw, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer raw.Close()
			require.NoError(t, raw.SetDeadline(time.Now().Add(timeout)))
			client, closeWrite := raw, raw.(*net.TCPConn).CloseWrite
			if test.usesTLS {
				secured := tls.Client(raw, f.clientTLS)
				require.NoError(t, secured.Handshake())
				client = secured
				if test.sendsAlert {
					closeWrite = secured.CloseWrite
				}
			}
			require.NoError(t, closeWrite())
			received, err := io.ReadAll(client)
			require.NoError(t, err)
			assert.Equal(t, "last", string(received))
		})
	}
}

func TestPausedConnectionReportsAResetThatAWriteHasMet(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only epoll reports errors of a paused connection")
	}
	f := newReactorFixture(t)
	client, server := f.connect(t)
	f.call(func() {
		client.conn.Abort()
		time.Sleep(10 * time.Millisecond) // The reset arrives before the loop polls again.
		server.conn.Write([]byte("pong"))
		server.conn.SetReadPaused(true)
	})
	f.waitUntil(func() bool { return server.closeError != nil })
}

func TestAbortResetsPeer(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		client, server := f.connect(t)
		f.call(client.conn.Abort)
		f.waitUntil(func() bool { return server.closeError != nil })
		assert.NotErrorIs(t, server.closeError, io.EOF)
	})
}

func TestDialReportsRefusal(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		client := &recorder{}
		f.call(func() {
			listener, err := f.loop.Listen("127.0.0.1:0", nil)
			require.NoError(t, err)
			listener.Close()
			f.loop.Dial(listener.Addr(), client).Write([]byte("lost"))
		})
		f.waitUntil(func() bool { return client.closeError != nil })
		assert.ErrorContains(t, client.closeError, "refused")
	})
}

func TestMoveToKeepsByteOrder(t *testing.T) {
	data := newRandomBytes(2 << 20)
	forEachFixture(t, func(t *testing.T, f *fixture) {
		client, server := f.connect(t)
		f.call(func() {
			server.onData = func(first []byte) {
				server.conn.Write(first)
				server.conn.MoveTo(f.otherLoop, func(moved env.Conn) env.ConnHandler {
					return &recorder{onData: moved.Write}
				})
			}
			client.conn.Write(data)
		})
		f.waitUntil(func() bool { return len(client.received) == len(data) })
		assert.True(t, bytes.Equal(data, client.received))
	})
}

func TestTimersRunInOrderUnlessStopped(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		var order []string
		record := func(name string) func() { return func() { order = append(order, name) } }
		f.call(func() {
			f.loop.AfterFunc(time.Hour, record("reset")).Reset(time.Millisecond)
			f.loop.AfterFunc(2*time.Millisecond, record("stopped")).Stop()
			f.loop.AfterFunc(3*time.Millisecond, record("last"))
		})
		f.waitUntil(func() bool { return len(order) >= 2 })
		assert.Equal(t, []string{"reset", "last"}, order)
	})
}

func TestBlockedComputationDoesNotStallLoop(t *testing.T) {
	f := newReactorFixture(t)
	unblock := make(chan struct{})
	var finished []string
	f.call(func() {
		f.loop.Compute(&scheduler.Job{Work: func() { <-unblock }, Done: func() { finished = append(finished, "slow") }})
		f.loop.Compute(&scheduler.Job{Work: func() {}, Done: func() { finished = append(finished, "fast") }})
	})
	f.waitUntil(func() bool { return len(finished) == 1 })
	close(unblock)
	f.waitUntil(func() bool { return len(finished) == 2 })
	assert.Equal(t, []string{"fast", "slow"}, finished)
}

func TestFailedTLSHandshakeNamesCauseAtBothEnds(t *testing.T) {
	f := newTLSFixture(t)
	f.clientTLS.ServerName = "other.invalid"
	client, server := f.dial(t)
	f.waitUntil(func() bool { return client.closeError != nil && server.closeError != nil })
	assert.ErrorIs(t, client.closeError, tlsconn.ErrHandshake)
	assert.ErrorContains(t, client.closeError, "other.invalid")
	assert.ErrorContains(t, server.closeError, "bad certificate")
}
