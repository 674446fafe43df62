package gateway

import (
	"net/netip"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/tlsconn"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
)

// A new connection sends a PROXY header if it comes from a trusted proxy, then a TLS
// handshake if the gateway has a certificate, and then a request header. Anyone can
// get that far, so one timeout covers all three, and such connections are few.

// acceptConn admits a few connections above MaxSockets, to give them a Retry-After,
// and resets the others. A refused connection holds its descriptor until the client
// closes it or a timeout passes, so it is their rate that must be bounded.
func (g *Gateway) acceptConn(conn env.Conn) env.ConnHandler {
	if int(g.connectionCount.Load()) >= g.config.MaxSockets && !takeToken(g.excessLimiter, g.workers[0].loop) {
		g.metrics.refusals.WithLabelValues(causeSocketLimit).Inc()
		return nil
	}
	g.connectionCount.Add(1)
	c := &httpConn{clientAddress: conn.RemoteAddr(), needsTLS: g.config.TLS != nil}
	if slices.ContainsFunc(g.config.TrustedProxies, func(proxies netip.Prefix) bool { return proxies.Contains(c.clientAddress.Addr()) }) {
		c.state = httpReadingProxyHeader
	}
	c.bindToWorker(g.workers[0], conn)
	c.beginHandshake()
	return c
}

// beginHandshake counts c until it has sent a request header. At the limit the
// oldest is dropped, and not the newest, so stalled clients cannot keep others out.
func (c *httpConn) beginHandshake() {
	c.endHandshake() // of a preflight request
	pending := &c.worker.pendingHandshakes
	c.handshake = pending.PushBack(c)
	if pending.Len() > c.worker.config.MaxPendingHandshakes {
		pending.Front().Value.(*httpConn).resetConnection("pending_handshakes")
	}
}

func (c *httpConn) endHandshake() {
	if c.handshake != nil {
		c.worker.pendingHandshakes.Remove(c.handshake)
		c.handshake = nil
	}
}

func (c *httpConn) readProxyHeader() {
	size, source, err := httpwire.ParseProxyHeader(c.input)
	switch {
	case err != nil:
		c.worker.config.Logger.Debug("invalid PROXY header", "remote_address", c.clientAddress, "error", err)
		c.resetConnection("invalid_proxy_header")
	case size > 0:
		if source.IsValid() {
			c.clientAddress = source
		}
		c.state, c.input = httpReadingHead, c.input[size:]
		c.readInput()
	}
}

// startTLS runs at the client's first bytes, so that a silent connection, such as
// a health check, costs neither a goroutine nor a share of MaxHandshakeRate.
func (c *httpConn) startTLS() {
	w, raw := c.worker, c.conn
	if !takeToken(w.gateway.handshakeLimiter, w.loop) {
		c.resetConnection("handshake_rate")
		return
	}
	secured := tlsconn.ServerWithInput(w.loop, raw, w.config.TLS, c, c.input)
	c.conn, c.input, c.needsTLS = secured, nil, false
	raw.SetHandler(secured.TransportHandler())
}
