package gateway

import (
	"crypto/tls"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/tlsconn"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Each sender writes 10,000 frames of 1 ms in one burst. See journal/bugs/disconnected-backlogs-fill-the-input-limit.md.
func TestManyFastSendersNeitherDelayNorCloseAnEditor(t *testing.T) {
	const delayFailure, closeFailure = "the editor waited behind the senders", "the editor was closed with 1013"
	for name, test := range map[string]struct {
		senderCount     int
		burstInterval   time.Duration
		usesTLS         bool
		expectedFailure string
	}{
		"100 senders":          {100, 10 * time.Millisecond, false, ""},
		"100 senders with TLS": {100, 10 * time.Millisecond, true, delayFailure},
		"400 senders":          {400, 0, false, closeFailure},
	} {
		t.Run(name, func(t *testing.T) {
			if test.expectedFailure != "" && knownissue.ExpectFailure(t, test.expectedFailure) {
				return
			}
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, Config{PeerTimeout: time.Hour}) // The TLS clients answer no ping.
				editor := c.openSocket(testRoom)
				var senders []env.Conn
				for range test.senderCount {
					sender := c.openSocket(testRoom).Conn()
					if test.usesTLS {
						sender = c.secureLastSocket(sender)
					}
					senders = append(senders, sender)
				}
				a := c.grantCredit(1, 1)
				defer c.grantCredit(0, 1)
				for _, sender := range senders {
					sender.Write(encodeFrames(3, 10_000))
					c.RunFor(test.burstInterval)
				}
				var longestWait time.Duration
				for range 5 {
					c.RunFor(300 * time.Millisecond)
					eventCount, sendTime := len(a.events), c.process.Now()
					editor.sendText("edit")
					c.waitUntil(func() bool {
						newEvents := a.events[eventCount:]
						eventCount = len(a.events)
						return editor.isClosed() || slices.ContainsFunc(newEvents, func(event protocol.Event) bool { return string(event.Payload) == "edit" })
					})
					require.False(t, editor.isClosed(), "the editor was closed with %d %s", editor.code, editor.reason)
					longestWait = max(longestWait, c.process.Now().Sub(sendTime))
				}
				require.Less(t, longestWait, time.Second, delayFailure)
			})
		})
	}
}

// handshakeLoop passes the callbacks of a TLS handshake's goroutine to the test's goroutine, because the simulator is not thread-safe.
type handshakeLoop struct {
	env.Loop
	callbacks chan func()
}

func (l handshakeLoop) Post(callback func()) { l.callbacks <- callback }

type discardingHandler struct{}

func (discardingHandler) OnData([]byte) {}
func (discardingHandler) OnDrained()    {}
func (discardingHandler) OnClose(error) {}

// secureLastSocket starts TLS at both ends of the newest socket of testRoom, and returns the client's encrypted connection.
// It needs a synctest bubble, which lets it run the callbacks of both handshakes in a fixed order.
func (c *cluster) secureLastSocket(clientConn env.Conn) env.Conn {
	directory := c.t.TempDir()
	certificatePath, keyPath := filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")
	authorities, err := credentials.CreateLoopbackServer(certificatePath, keyPath)
	require.NoError(c.t, err)
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(c.t, err)

	serverCallbacks, clientCallbacks := make(chan func(), 16), make(chan func(), 16)
	sockets := c.getStream(testRoom).sockets.sockets
	s := sockets[len(sockets)-1]
	server := tlsconn.Server(handshakeLoop{c.process, serverCallbacks}, s.conn, &tls.Config{Certificates: []tls.Certificate{certificate}}, s)
	s.conn.SetHandler(server.TransportHandler())
	s.conn = server
	client := tlsconn.Client(handshakeLoop{c.clientProcess, clientCallbacks}, clientConn, &tls.Config{RootCAs: authorities, ServerName: "127.0.0.1"}, discardingHandler{})
	clientConn.SetHandler(client.TransportHandler())

	// The frame reaches the host once both handshakes have ended.
	client.Write(encodeFrames(0, 1))
	a := c.host.getLastAttachment()
	for eventCount := len(a.events); len(a.events) == eventCount; c.RunFor(settleTime) {
		for _, callbacks := range []chan func(){serverCallbacks, clientCallbacks} {
			for synctest.Wait(); len(callbacks) > 0; synctest.Wait() {
				(<-callbacks)()
			}
		}
	}
	require.Equal(c.t, protocol.EventFrame, a.events[len(a.events)-1].Kind)
	return client
}
