package link

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/tlsconn"
)

// TLS verifies a peer only in the handshake. The invariant here is that a connection which is open about a second after
// new credentials were loaded has a peer that those credentials trust.
//
// A rotation should break no link from the listener's side, because only a dialer can redial without a delay. Suppose that
// A has dialed B. When A gets a certificate of the new authority, it redials, so B has no reason to close the link later.
// When A stops trusting the old authority, it redials again if B presented its old certificate.

// reverificationTickCount is the number of ticks over which an endpoint spreads its checks, and thus its redials.
const reverificationTickCount = 10

var errIssuerChanged = fmt.Errorf("%w, because this node's certificate has a new issuer", ErrReplaced)

// reverifyPeers runs at each tick, and closes the connections that the current credentials would not admit.
func (e *Endpoint) reverifyPeers() {
	if e.getTLSConfig == nil {
		return
	}
	config := e.getTLSConfig()
	if config == e.verifiedTLSConfig {
		return
	}
	budget := 1 + (e.links.Len()+e.relayedLinks.Len())/reverificationTickCount
	isComplete := true
	isCheckDue := func(trust *connTrust, conn env.Conn) bool {
		if trust.config == config {
			return false
		}
		isComplete = false
		if budget == 0 || listPeerCertificates(conn) == nil { // A handshake in progress still uses its own configuration.
			return false
		}
		budget--
		return true
	}
	for _, l := range e.listLinks() {
		if isCheckDue(&l.trust, l.conn) {
			if err := l.trust.adoptConfig(config, l.conn); err != nil {
				l.Fail(err)
			}
		}
	}
	for _, r := range listValues[*relayedLink](&e.relayedLinks) {
		for index, conn := range r.conns {
			if isCheckDue(&r.trusts[index], conn) && r.trusts[index].adoptConfig(config, conn) != nil {
				r.closeConns()
				break
			}
		}
	}
	if e.verifiedTLSConfig = nil; isComplete {
		e.verifiedTLSConfig = config
	}
}

// connTrust says under which credentials a connection was last verified. It is zero without TLS.
type connTrust struct {
	config   *tls.Config
	isDialer bool
}

// adoptConfig returns why conn, whose handshake has completed, must close under config, or nil.
func (t *connTrust) adoptConfig(config *tls.Config, conn env.Conn) error {
	if t.isDialer && !haveSameIssuer(t.config.Certificates[0].Leaf, config.Certificates[0].Leaf) {
		return errIssuerChanged
	}
	t.config = config
	chain := listPeerCertificates(conn)
	// The handshake has checked the name and the usage. Both ends have the same authorities.
	options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return fmt.Errorf("%w, because the certificate that the peer presented is no longer trusted: %w", ErrReplaced, err)
	}
	return nil
}

func haveSameIssuer(a, b *x509.Certificate) bool {
	return bytes.Equal(a.RawIssuer, b.RawIssuer) && bytes.Equal(a.AuthorityKeyId, b.AuthorityKeyId)
}

func listPeerCertificates(conn env.Conn) []*x509.Certificate {
	return conn.(*tlsconn.Conn).ListPeerCertificates()
}
