package websocket

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"

	gorilla "github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

type openNotifier chan error

func (n openNotifier) OnOpen()                                           { n <- nil }
func (openNotifier) OnMessage([]byte, bool)                              {}
func (n openNotifier) OnClose(_ protocol.CloseCode, _ string, err error) { n <- err }

func TestWriteOffsetEqualsTheKernelsCount(t *testing.T) {
	for name, startServer := range map[string]func(http.Handler) *httptest.Server{"TCP": httptest.NewServer, "TLS": httptest.NewTLSServer} {
		t.Run(name, func(t *testing.T) {
			server := startServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if conn, err := new(gorilla.Upgrader).Upgrade(w, r, nil); err == nil {
					t.Cleanup(func() { _ = conn.Close() })
				}
			}))
			defer server.Close()
			options := DialOptions{Address: server.Listener.Addr().String(), Target: "/"}
			if server.TLS != nil {
				options.TLS = &tls.Config{ServerName: "127.0.0.1", RootCAs: x509.NewCertPool()}
				options.TLS.RootCAs.AddCert(server.Certificate())
			}
			loop, err := reactor.Start()
			require.NoError(t, err)
			defer loop.Stop()
			var client *Client
			opened := make(openNotifier, 2)
			loop.Call(func() { client = Dial(loop, options, opened) })
			require.NoError(t, <-opened)

			var offset, kernelCount uint64
			loop.Call(func() {
				client.Send(make([]byte, 1000), true)
				offset = client.GetWriteOffset()
				kernelCount = env.GetTCPStatus(client.Conn()).WrittenBytes
			})
			require.Greater(t, offset, uint64(1000))
			require.Equal(t, kernelCount, offset)
		})
	}
}
