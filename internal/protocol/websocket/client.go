package websocket

import (
	"crypto/tls"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/tlsconn"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

// maxClientMessageSize bounds the messages that a [Client] accepts.
const maxClientMessageSize = 1 << 30

// ClientHandler receives the events of a [Client].
type ClientHandler interface {
	// OnOpen reports that the handshake has completed.
	OnOpen()
	// OnMessage delivers a data message. The handler must not retain payload.
	OnMessage(payload []byte, isBinary bool)
	// OnClose is the last event. After a Close frame from the server, err is nil.
	// Otherwise code is CloseAbnormal, and err may be an *Error or a *RefusalError.
	OnClose(code protocol.CloseCode, reason string, err error)
}

// DialOptions describes the request that opens a [Client].
type DialOptions struct {
	// Address is the server's host:port, and Target the escaped path and query.
	Address, Target string
	Subprotocol     string
	Header          http.Header
	// OffersCompression adds Chromium's offer of permessage-deflate to Header, which may instead have another.
	// If the server accepts, the client compresses every message, however small, as Chromium does.
	OffersCompression bool
	// TLS, if set, secures the connection. It must name the server.
	TLS *tls.Config
	// GetTime, if set, is the clock of [Client.GetTransfer].
	GetTime func() time.Duration
	// OnUnsolicitedPong, if set, gets each pong that has a payload. The client's pings have none.
	OnUnsolicitedPong func(payload []byte)
}

// maxQueuedSize is the size at which [Client.Queue] flushes.
const maxQueuedSize = 16 << 10

// Client runs the codec on a connection of an event loop, for the load
// generator, the simulator and tests. It answers pings and Close frames.
type Client struct {
	finalDataAge      time.Duration // as of the end of the connection
	loop              env.Loop
	conn              env.Conn
	transport         *countingConn    // conn without TLS
	handler           ClientHandler    // nil once closed
	handshake         *ClientHandshake // nil once open
	decoder           Decoder
	transfer          transferMeter
	queued            []byte
	onPong            func()
	onUnsolicitedPong func(payload []byte)
	receivedBytes     uint64
	window            deflate.Window
	isClosing         bool // a Close frame was sent
}

// Dial starts to open a WebSocket.
func Dial(loop env.Loop, options DialOptions, handler ClientHandler) *Client {
	header := options.Header
	if options.OffersCompression {
		header = http.Header{deflate.HeaderName: {deflate.BrowserOffer}}
		maps.Copy(header, options.Header)
	}
	handshake, request := NewClientHandshake(loop.Rand(), options.Address, options.Target, options.Subprotocol, header)
	c := &Client{loop: loop, handler: handler, handshake: handshake, decoder: NewClientDecoder(maxClientMessageSize)}
	c.transfer.getTime = options.GetTime
	c.onUnsolicitedPong = options.OnUnsolicitedPong
	c.conn = loop.Dial(options.Address, clientConnHandler{c})
	c.transport = &countingConn{Conn: c.conn}
	if options.TLS != nil {
		secured := tlsconn.Client(loop, c.transport, options.TLS, clientConnHandler{c})
		c.conn.SetHandler(secured.TransportHandler())
		c.conn = secured
	}
	c.writeBytes(request)
	return c
}

// countingConn counts the bytes that are written to a TCP connection, including those that it still buffers.
type countingConn struct {
	env.Conn
	writtenBytes uint64
}

func (c *countingConn) Write(data []byte) {
	c.writtenBytes += uint64(len(data))
	c.Conn.Write(data)
}

func (c *countingConn) GetTCPStatus() env.TCPStatus { return env.GetTCPStatus(c.Conn) }

// writeBytes passes data through c.transport, with or without TLS.
func (c *Client) writeBytes(data []byte) {
	if c.conn == c.transport.Conn {
		c.transport.Write(data)
	} else {
		c.conn.Write(data)
	}
}

// GetWriteOffset returns the offset in the TCP stream at which the flushed frames end, for
// comparison with [env.TCPStatus.AckedBytes]. It makes no system call.
func (c *Client) GetWriteOffset() uint64 { return c.transport.writtenBytes }

// GetReceivedBytes returns the size of all that the server has sent, without TLS.
func (c *Client) GetReceivedBytes() uint64 { return c.receivedBytes }

// Conn returns the connection, to pause reading, check its buffer or write raw frames.
func (c *Client) Conn() env.Conn { return c.conn }

// GetTransfer describes the message of the running OnMessage call: the time from its first
// bytes to its last, and the longest interval without any. Both are zero if it took one read.
func (c *Client) GetTransfer() (duration, maxGap time.Duration) {
	return c.transfer.duration, c.transfer.maxGap
}

// GetDataAge returns for how long the kernel has had all that the running OnMessage or OnClose call reports, at least.
func (c *Client) GetDataAge() time.Duration {
	return max(c.finalDataAge, env.GetTCPStatus(c.conn).DataAge)
}

// Send writes a data message. It must not be called before OnOpen.
func (c *Client) Send(payload []byte, isBinary bool) { c.writeFrame(GetDataOpcode(isBinary), payload) }

// SendPing calls onPong when the server answers. It replaces the callback of an unanswered ping.
func (c *Client) SendPing(onPong func()) {
	c.onPong = onPong
	c.writeFrame(OpPing, nil)
}

// SendPong writes an unsolicited pong, which a server does not answer (RFC 6455, section 5.5.3).
func (c *Client) SendPong() { c.writeFrame(OpPong, nil) }

// QueuePong is like SendPong, but has a payload, and leaves the write to the next Flush, Send or Close.
func (c *Client) QueuePong(payload []byte) { c.queueFrame(OpPong, payload) }

// Close starts the closing handshake. OnClose reports the server's answer.
func (c *Client) Close(code protocol.CloseCode, reason string) {
	c.writeFrame(OpClose, EncodeClose(code, reason))
	c.isClosing = true
}

// Abort resets the connection. The handler gets no further calls.
func (c *Client) Abort() {
	c.handler = nil
	c.conn.Abort()
}

func (c *Client) writeFrame(opcode Opcode, payload []byte) {
	c.queueFrame(opcode, payload)
	c.Flush()
}

// Queue is like Send, but leaves the write to the next Flush, Send or Close.
func (c *Client) Queue(payload []byte, isBinary bool) { c.queueFrame(GetDataOpcode(isBinary), payload) }

func (c *Client) queueFrame(opcode Opcode, payload []byte) {
	if c.window != deflate.NoWindow && !opcode.IsControl() {
		opcode, payload = MarkCompressed(opcode), deflate.TrimSegment(deflate.CompressSegment(payload, c.window))
	}
	if !c.isClosing {
		c.queued = AppendMaskedFrame(slices.Grow(c.queued, MaxHeaderSize+len(payload)), opcode, true, c.loop.Rand().Uint32(), payload)
	}
	if len(c.queued) >= maxQueuedSize {
		c.Flush()
	}
}

// Flush writes the queued frames with one system call.
func (c *Client) Flush() {
	if queued := c.queued; queued != nil {
		c.queued = nil
		c.writeBytes(queued)
	}
}

func (c *Client) finishConnection(code protocol.CloseCode, reason string, err error) {
	handler := c.handler
	c.handler = nil
	c.finalDataAge = env.GetTCPStatus(c.conn).DataAge
	c.conn.Close()
	handler.OnClose(code, reason, err)
}

// clientConnHandler keeps the methods of env.ConnHandler out of the API of Client.
type clientConnHandler struct{ *Client }

func (clientConnHandler) OnDrained() {}

func (c clientConnHandler) OnClose(err error) {
	if violation, ok := errors.AsType[*Error](err); ok {
		c.Close(violation.Code, violation.Reason)
	}
	c.finishConnection(protocol.CloseAbnormal, "", err)
}

// inflateWhole returns a message without a tail.
func inflateWhole(compressed Message) (Message, *Error) {
	message, _, err := compressed.Inflate(InflateLimits{MaxSize: maxClientMessageSize, MaxRetainedSize: maxClientMessageSize})
	message.joinTail()
	return message, err
}

func (c clientConnHandler) OnData(data []byte) {
	c.receivedBytes += uint64(len(data))
	if c.handshake != nil {
		rest, isComplete, err := c.handshake.Feed(data)
		if err != nil {
			c.OnClose(err)
		}
		if !isComplete {
			return
		}
		if c.window = c.handshake.Window; c.window != deflate.NoWindow {
			c.decoder.AllowCompression()
		}
		data, c.handshake = rest, nil
		c.handler.OnOpen()
	}
	for len(data) > 0 && c.handler != nil {
		message, rest, err := c.decoder.Decode(data)
		if err == nil && message.IsCompressed {
			message, err = inflateWhole(message)
		}
		if err != nil {
			c.OnClose(err)
			return
		}
		switch data = rest; message.Opcode {
		case OpNone:
			if c.decoder.Buffered() > 0 {
				c.transfer.recordRead()
			}
		case OpText, OpBinary:
			if c.transfer.isActive {
				c.transfer.recordRead()
			}
			c.handler.OnMessage(message.Payload, message.Opcode == OpBinary)
			c.transfer = transferMeter{getTime: c.transfer.getTime}
		case OpPing:
			c.writeFrame(OpPong, message.Payload)
		case OpPong:
			if len(message.Payload) > 0 && c.onUnsolicitedPong != nil {
				c.onUnsolicitedPong(message.Payload)
			} else if onPong := c.onPong; onPong != nil && !c.isClosing {
				c.onPong = nil
				onPong()
			}
		case OpClose:
			code, reason := DecodeClose(message.Payload)
			c.Close(code, "")
			c.finishConnection(code, reason, nil)
		}
	}
}
