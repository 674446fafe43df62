// Package tlsconn runs crypto/tls over an [env.Conn].
//
// crypto/tls cannot suspend a handshake, so a handshake has a goroutine. After
// it, records are processed on the loop and an idle connection has no goroutine
// and no large buffer.
package tlsconn

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"

	"github.com/mabrook-studio/roomd/internal/env"
)

// ErrHandshake is wrapped by the error of a connection whose handshake failed.
var ErrHandshake = errors.New("TLS handshake failed")

const maxRecordSize = 16 << 10

// buffers hold plaintext and outgoing records during one call. crypto/tls only copies
// to them, so it retains no reference.
var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, 8*maxRecordSize)) }}

var errTooManyKeyUpdates = errors.New("the peer requested too many TLS key updates")

// Conn is an encrypted [env.Conn]. Writes are buffered until the handshake
// completes. The handshake has no timeout of its own: the owner aborts the Conn.
type Conn struct {
	loop      env.Loop
	raw       env.Conn
	handler   env.ConnHandler
	session   *tls.Conn
	transport transport

	earlyOutput    []byte // plaintext written during the handshake
	isEstablished  bool
	isReadPaused   bool
	isClosed       bool
	isDecrypting   bool
	retainsBuffers bool   // see RetainBuffers
	pendingMove    func() // a MoveTo that waits for decryptRecords to return
}

// Server starts the server side of TLS on raw. The caller must make
// [Conn.TransportHandler] the handler of raw.
func Server(loop env.Loop, raw env.Conn, config *tls.Config, handler env.ConnHandler) *Conn {
	return ServerWithInput(loop, raw, config, handler, nil)
}

// ServerWithInput is like [Server] for a caller that has already read input, the
// start of the TLS stream, from raw.
func ServerWithInput(loop env.Loop, raw env.Conn, config *tls.Config, handler env.ConnHandler, input []byte) *Conn {
	return startHandshake(loop, raw, handler, input, func(transport net.Conn) *tls.Conn { return tls.Server(transport, config) })
}

// Client is like [Server], for the client side.
func Client(loop env.Loop, raw env.Conn, config *tls.Config, handler env.ConnHandler) *Conn {
	return startHandshake(loop, raw, handler, nil, func(transport net.Conn) *tls.Conn { return tls.Client(transport, config) })
}

func startHandshake(loop env.Loop, raw env.Conn, handler env.ConnHandler, input []byte, newSession func(net.Conn) *tls.Conn) *Conn {
	c := &Conn{loop: loop, raw: raw, handler: handler}
	raw.SetReadPaused(true)
	c.transport.handshake = &handshakePipe{
		send:         func(data []byte) { loop.Post(func() { raw.Write(data) }) },
		requestChunk: func() { loop.Post(func() { raw.SetReadPaused(false) }) },
		chunks:       make(chan []byte, 1),
		input:        bytes.Clone(input),
	}
	c.session = newSession(&c.transport)
	go func() {
		err := c.session.Handshake()
		loop.Post(func() { c.finishHandshake(err) })
	}()
	return c
}

func (c *Conn) finishHandshake(err error) {
	if c.isClosed {
		return
	}
	if err != nil {
		c.closeWithError(fmt.Errorf("%w: %w", ErrHandshake, err))
		return
	}
	c.transport.input, c.transport.handshake = c.transport.handshake.input, nil
	c.isEstablished = true
	c.raw.SetReadPaused(c.isReadPaused)
	if earlyOutput := c.earlyOutput; len(earlyOutput) > 0 {
		c.earlyOutput = nil
		if c.Write(earlyOutput); c.Buffered() == 0 {
			c.handler.OnDrained()
		}
	}
	c.decryptRecords()
}

// decryptRecords delivers the plaintext of the complete records that have arrived.
func (c *Conn) decryptRecords() {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	c.isDecrypting = true
	var err error
	for err == nil && !c.isClosed && !c.isReadPaused && c.pendingMove == nil {
		plaintext := (*buffer)[:0]
		for err == nil && cap(plaintext)-len(plaintext) >= maxRecordSize {
			var size int
			size, err = c.session.Read(plaintext[len(plaintext):cap(plaintext)])
			plaintext = plaintext[:len(plaintext)+size]
		}
		if len(plaintext) > 0 {
			c.handler.OnData(plaintext)
		}
	}
	c.isDecrypting = false
	c.transport.copyInput()
	if !c.retainsBuffers {
		dropEmptyBuffers(c.session)
	}
	if len(c.transport.output) > maxRecordSize { // the replies wait for the next Write
		err = errTooManyKeyUpdates
	}
	if move := c.pendingMove; move != nil {
		// crypto/tls repeats a permanent error, so the target loop will see it.
		c.pendingMove = nil
		move()
		return
	}
	if errors.Is(err, io.EOF) && !c.isReadPaused {
		c.notifyInputEnd()
	}
	// As without TLS, a paused reader learns of the end of its input only when it resumes.
	isEndDeferred := c.isReadPaused && errors.Is(err, io.EOF)
	if err != nil && !errors.Is(err, errWouldBlock) && !isEndDeferred {
		c.closeWithError(err)
	}
}

func (c *Conn) notifyInputEnd() {
	if c.isEstablished && !c.isClosed {
		env.NotifyInputEnd(c.handler)
	}
}

// ListPeerCertificates returns the chain that the peer presented, or nil until the handshake has completed.
func (c *Conn) ListPeerCertificates() []*x509.Certificate {
	if !c.isEstablished {
		return nil
	}
	return c.session.ConnectionState().PeerCertificates
}

// RetainBuffers keeps the input buffers from one read to the next, which saves a busy connection
// their allocation. The caller must then call [Conn.ReleaseBuffers] periodically.
func (c *Conn) RetainBuffers() { c.retainsBuffers = true }

// ReleaseBuffers frees the large input buffers that are empty.
func (c *Conn) ReleaseBuffers() {
	if c.isEstablished { // Until then, the session belongs to the handshake's goroutine.
		dropEmptyBuffers(c.session)
	}
}

func (c *Conn) closeWithError(err error) {
	if c.markClosed() {
		c.raw.Write(c.transport.output)
		c.raw.Close() // lets the peer read the alert
		c.handler.OnClose(err)
	}
}

// markClosed reports whether c was open.
func (c *Conn) markClosed() bool {
	if c.isClosed {
		return false
	}
	c.isClosed, c.earlyOutput = true, nil
	if !c.isEstablished {
		c.transport.handshake.closeInput()
	}
	return true
}

// sendRecords sends the records that produce writes to the session, in one write.
func (c *Conn) sendRecords(produce func()) {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	c.transport.output = append((*buffer)[:0], c.transport.output...)
	produce()
	c.raw.Write(c.transport.output)
	c.transport.output = nil
}

// Write implements [env.Conn].
func (c *Conn) Write(data []byte) {
	switch {
	case c.isClosed:
	case c.isEstablished:
		// The transport never fails, and reading reports a failed session.
		c.sendRecords(func() { _, _ = c.session.Write(data) })
	default:
		c.earlyOutput = append(c.earlyOutput, data...)
	}
}

// Buffered implements [env.Conn].
func (c *Conn) Buffered() int { return len(c.earlyOutput) + c.raw.Buffered() }

// IsConnecting implements [env.Conn].
func (c *Conn) IsConnecting() bool { return c.raw.IsConnecting() }

// GetTCPStatus implements [env.GetTCPStatus]. It counts encrypted bytes.
func (c *Conn) GetTCPStatus() env.TCPStatus { return env.GetTCPStatus(c.raw) }

// GetInputTime implements [env.InputTimer].
func (c *Conn) GetInputTime() env.Instant { return env.GetInputTime(c.raw) }

// SetInputHorizon implements [env.InputTimer]. It counts encrypted bytes.
func (c *Conn) SetInputHorizon(size int) { env.SetInputHorizon(c.raw, size) }

// Cork implements [env.Cork].
func (c *Conn) Cork() { env.Cork(c.raw) }

// SetReadPaused implements [env.Conn].
func (c *Conn) SetReadPaused(paused bool) {
	if c.isEstablished && paused != c.isReadPaused {
		c.raw.SetReadPaused(paused)
		if !paused {
			c.loop.Defer(c.decryptRecords)
		}
	}
	c.isReadPaused = paused
}

// SetHandler implements [env.Conn].
func (c *Conn) SetHandler(handler env.ConnHandler) { c.handler = handler }

// MoveTo implements [env.Conn]. The handshake must have completed.
func (c *Conn) MoveTo(target env.Loop, adopt func(env.Conn) env.ConnHandler) {
	if c.isDecrypting {
		c.pendingMove = func() { c.MoveTo(target, adopt) }
		return
	}
	// Deferring lets a decryptRecords that is already deferred on this loop run first, as a no-op.
	wasReadPaused := c.isReadPaused
	c.SetReadPaused(true)
	c.loop.Defer(func() {
		c.raw.MoveTo(target, func(raw env.Conn) env.ConnHandler {
			c.loop, c.raw = target, raw
			c.SetReadPaused(wasReadPaused)
			c.handler = adopt(c)
			return c.TransportHandler()
		})
	})
}

// RemoteAddr implements [env.Conn].
func (c *Conn) RemoteAddr() netip.AddrPort { return c.raw.RemoteAddr() }

// Close implements [env.Conn]. During the handshake it discards the buffered bytes.
func (c *Conn) Close() {
	if c.markClosed() && c.isEstablished {
		c.sendRecords(func() { _ = c.session.CloseWrite() })
	}
	c.raw.Close()
}

// Abort implements [env.Conn].
func (c *Conn) Abort() {
	c.markClosed()
	c.raw.Abort()
}

// TransportHandler returns the handler for the underlying connection.
func (c *Conn) TransportHandler() env.ConnHandler { return transportHandler{c} }

type transportHandler struct{ *Conn }

func (c transportHandler) GetReadLimit() int {
	if !c.isEstablished {
		return maxRecordSize
	}
	return env.GetReadLimit(c.handler)
}

func (c transportHandler) OnData(data []byte) {
	if c.isEstablished {
		c.transport.addInput(data)
		c.decryptRecords()
	} else {
		c.raw.SetReadPaused(true)
		c.transport.handshake.chunks <- bytes.Clone(data)
	}
}

func (c transportHandler) OnInputEnd() { c.notifyInputEnd() }

func (c transportHandler) OnDrained() {
	if c.isEstablished {
		c.handler.OnDrained()
	}
}

func (c transportHandler) OnClose(err error) {
	if failure, ok := errors.AsType[*net.OpError](err); c.isEstablished || ok && failure.Op == "dial" {
		c.closeWithError(err)
	} else {
		// The handshake first reads what has arrived, which may be an alert with the cause.
		c.transport.handshake.closeInput()
		c.transport.closeError = err
	}
}
