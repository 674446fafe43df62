package link_test

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// securePeer is an endpoint on a real loop, because a TLS handshake has a goroutine.
type securePeer struct {
	*link.Endpoint
	config      atomic.Pointer[tls.Config]
	messages    chan protocol.Message
	closeErrors chan error
}

func (p *securePeer) OnMessage(_ *link.Link, message protocol.Message) { p.messages <- message }
func (p *securePeer) OnClose(_ *link.Link, err error)                  { p.closeErrors <- err }

// buildConfig presents the certificate of the directory own, and trusts the authorities of the directories trusted.
func buildConfig(t *testing.T, own string, trusted ...string) *tls.Config {
	config, err := credentials.Load(own)
	require.NoError(t, err)
	config.RootCAs = x509.NewCertPool()
	config.ClientCAs = config.RootCAs
	for _, directory := range trusted {
		content, err := os.ReadFile(filepath.Join(directory, credentials.AuthorityFile))
		require.NoError(t, err)
		require.True(t, config.RootCAs.AppendCertsFromPEM(content))
	}
	return config
}

func TestLinkIsVerifiedAgainWhenCredentialsChange(t *testing.T) {
	first, second, unused := t.TempDir(), t.TempDir(), t.TempDir()
	for _, directory := range []string{first, second, unused} {
		require.NoError(t, credentials.Create(directory, time.Hour))
	}
	// The dialer begins with a certificate of the first authority, and the listener with one of the second.
	for name, test := range map[string]struct {
		isDialer      bool
		config        *tls.Config
		expectedError string
	}{
		"dialer adds an authority":                {true, buildConfig(t, first, first, second, unused), ""},
		"listener gets a new issuer":              {false, buildConfig(t, first, first, second), ""},
		"dialer gets a new issuer":                {true, buildConfig(t, second, first, second), "has a new issuer"},
		"dialer removes the listener's authority": {true, buildConfig(t, first, first), "no longer trusted"},
		"listener removes the dialer's authority": {false, buildConfig(t, second, second), "no longer trusted"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loop, err := reactor.Start()
			require.NoError(t, err)
			defer loop.Stop()
			newPeer := func(role protocol.Role, own string) *securePeer {
				p := &securePeer{messages: make(chan protocol.Message, 1), closeErrors: make(chan error, 1)}
				p.config.Store(buildConfig(t, own, first, second))
				identity := protocol.Identity{Cluster: 1, Node: protocol.NodeID(role), Role: role, Incarnation: 1}
				loop.Call(func() { p.Endpoint = link.NewEndpoint(loop, identity, p.config.Load, slog.New(slog.DiscardHandler)) })
				return p
			}
			dialer, listener := newPeer(protocol.RoleGateway, first), newPeer(protocol.RoleHost, second)
			loop.Call(func() {
				if port, err := listener.Listen("127.0.0.1:0", func(*link.Link) link.Handler { return listener }); err == nil {
					dialer.Dial(port.Addr(), 0, protocol.ClassBulk, dialer).Send(&protocol.BlobData{})
				}
			})
			<-listener.messages

			changed := map[bool]*securePeer{true: dialer, false: listener}[test.isDialer]
			changed.config.Store(test.config)
			if test.expectedError == "" {
				time.Sleep(300 * time.Millisecond)
				require.Empty(t, changed.closeErrors)
				return
			}
			select {
			case err := <-changed.closeErrors:
				require.ErrorIs(t, err, link.ErrReplaced)
				require.ErrorContains(t, err, test.expectedError)
			case <-time.After(5 * time.Second):
				require.Fail(t, "the link is still open")
			}
		})
	}
}
