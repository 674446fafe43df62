package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

const (
	tokenParameter = "token"
	// maxReceiveSize is roomd.MaxSendSize, plus the kind byte.
	maxReceiveSize = 512<<20 + 1
)

// connection is one WebSocket of a Socket.
type connection struct {
	socket    *Socket
	transport *websocket.Conn
	welcome   *subprotocol.Welcome
	// welcomeTime is when that arrived.
	welcomeTime time.Time
	// replayedFrames are those of a welcome with Replayed.
	replayedFrames []subprotocol.ReplayedFrame
	// cancel ends ctx, which closes transport. Its first cause is that of the connection's end.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// switchMessage is the first message to write, if the connection has replaced another.
	switchMessage []byte
	// lastResentNumber is at least the number of the last message that was pending when the connection opened.
	lastResentNumber uint64
	// unechoedEpoch is that of the last epoch message, or zero once a message has followed it. The socket's mutex guards it.
	unechoedEpoch uint64
}

// runConnection makes one attempt, and serves the resulting connection, and those that transfers replace it with, until one ends.
func (s *Socket) runConnection(ctx context.Context) (openDuration time.Duration, err error) {
	c, err := s.openConnection(ctx, "")
	if err != nil {
		return 0, err
	}
	openTime := time.Now()
	handleWelcome := c.handleWelcome
	if c.welcome.Replayed {
		handleWelcome = c.handleReplay
	}
	if err := handleWelcome(); err != nil {
		c.cancel(err)
		return 0, err
	}
	for c != nil {
		c, err = c.serve(ctx)
	}
	return time.Since(openTime), err
}

// openConnection returns a connection that has its welcome. ticket is empty unless the attempt is a transfer.
func (s *Socket) openConnection(ctx context.Context, ticket string) (*connection, error) {
	c := &connection{socket: s}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	defer c.cancelAfter(s.options.ConnectTimeout, errConnectTimeout).Stop()
	err := c.dialGateway(ticket)
	if err == nil {
		c.welcome, err = c.readWelcome()
		c.welcomeTime = time.Now()
	}
	if err == nil && c.welcome.Replayed {
		c.replayedFrames, err = c.readReplay()
	}
	if err != nil {
		c.cancel(err)
		return nil, context.Cause(c.ctx)
	}
	return c, nil
}

func (c *connection) cancelAfter(timeout time.Duration, cause error) *time.Timer {
	return time.AfterFunc(timeout, func() { c.cancel(cause) })
}

// serve returns the connection that continues c after a transfer, or else the cause of its end.
// Its writer has stopped by then, so two connections never share the buffer.
func (c *connection) serve(socketContext context.Context) (*connection, error) {
	s, transfer := c.socket, newTransfer(socketContext, c)
	s.cursor = subprotocol.NewCursor(c.welcome)
	var goroutines sync.WaitGroup
	pings := make(chan struct{}, 1)
	tokenMessages := make(chan []byte, 1)
	if c.welcome.RefreshesToken && s.options.GetToken != nil {
		if message := s.lastTokenMessage.Load(); message != nil {
			tokenMessages <- *message
		}
		goroutines.Go(func() { c.fetchTokens(tokenMessages) })
	}
	goroutines.Go(func() { c.writeMessages(pings, tokenMessages) })
	goroutines.Go(func() { c.cancel(s.liveness.waitForTimeout(c.ctx, s.options.LivenessTimeout, pings)) })
	endPayload, err := c.readMessages(transfer)
	c.cancel(err)
	goroutines.Wait()
	if !errors.Is(err, errConnectionReplaced) {
		transfer.abandon()
		return nil, context.Cause(c.ctx)
	}
	return transfer.finish(endPayload)
}

func (s *Socket) buildURL(ctx context.Context, ticket string) (*url.URL, error) {
	s.attemptCount++
	rawURL, err := s.options.GetURL(ctx, s.attemptCount-1)
	if err != nil {
		return nil, fmt.Errorf("GetURL: %w", err)
	}
	roomURL, err := parseRoomURL(rawURL)
	if err != nil {
		return nil, fmt.Errorf("GetURL: %w", err)
	}
	// The gateway takes ";" as data, but url.ParseQuery refuses it.
	query, err := url.ParseQuery(strings.ReplaceAll(roomURL.RawQuery, ";", "%3B"))
	if err != nil {
		return nil, fmt.Errorf("%w: invalid query: %w", errUpgradeRefused, err)
	}
	if s.options.GetToken != nil {
		token, err := s.getUpgradeToken(ctx)
		if err != nil {
			return nil, fmt.Errorf("GetToken: %w", err)
		}
		query.Set(tokenParameter, token)
	}
	parameters := subprotocol.Parameters{Session: s.sessionID, Attempt: uint64(s.attemptCount), CanTransfer: true, CanReplay: true, Ticket: ticket}
	parameters.CanRefreshToken = s.options.GetToken != nil
	if ticket == "" {
		parameters.Cursor = s.cursor.Encode()
	}
	parameters.AddToQuery(query)
	roomURL.RawQuery = query.Encode()
	return roomURL, nil
}

func (c *connection) dialGateway(ticket string) error {
	s := c.socket
	roomURL, err := s.buildURL(c.ctx, ticket)
	if err != nil {
		return err
	}
	if ticket != "" { // An unreachable gateway must not use up the transfer's time.
		defer c.cancelAfter(subprotocol.TransferUpgradeTimeout, errConnectTimeout).Stop()
		s.upgradeMutex.Lock()
		defer s.upgradeMutex.Unlock()
		if err := s.updateBuffer(func() error { return nil }); err != nil {
			return err
		}
	}
	//nolint:bodyclose // websocket.Dial owns the response body.
	transport, response, err := wsdial.Dial(c.ctx, roomURL.String(), &websocket.DialOptions{
		HTTPClient: s.options.HTTPClient, HTTPHeader: s.options.Header, Subprotocols: []string{subprotocol.Name},
		CompressionMode: s.options.getCompressionMode(),
	})
	// Once the room has accepted a connection, such a status is more likely a proxy's temporary fault.
	if err != nil && response != nil && s.sessionID == "" && isPermanentStatus(response.StatusCode) {
		body, _ := io.ReadAll(response.Body) // websocket.Dial has buffered up to 1 KiB of it.
		return fmt.Errorf("connect to %s: %w with status %d: %q", roomURL.Host, errUpgradeRefused, response.StatusCode, bytes.TrimSpace(body))
	}
	if err != nil {
		return fmt.Errorf("connect to %s: %w", roomURL.Host, omitURL(err))
	}
	transport.SetReadLimit(maxReceiveSize)
	c.transport = transport
	// Reads and writes get no cancelable context, which would cost a registration per frame.
	context.AfterFunc(c.ctx, func() { _ = transport.CloseNow() })
	if ticket == "" {
		return nil
	}
	return s.updateBuffer(func() error {
		s.nextTransport = transport
		return nil
	})
}

func (c *connection) readMessage(liveness *livenessMonitor) (message subprotocol.Message, isBinary bool, err error) {
	liveness.isReading.Store(true)
	defer liveness.isReading.Store(false)
	messageType, reader, err := c.transport.Reader(context.Background())
	if err != nil {
		return message, false, err
	}
	data, err := io.ReadAll(io.TeeReader(reader, liveness))
	if err != nil {
		return message, false, err
	}
	isBinary = messageType == websocket.MessageBinary
	if message, err = subprotocol.Decode(data, isBinary); err != nil {
		return message, false, fmt.Errorf("%w: %w", errProtocol, err)
	}
	return message, isBinary, nil
}

func (c *connection) readWelcome() (*subprotocol.Welcome, error) {
	for {
		message, _, err := c.readMessage(new(livenessMonitor)) // The socket's monitor may be watching another connection.
		switch {
		case err != nil:
			return nil, err
		case message.Kind != subprotocol.KindWelcome:
		case message.Welcome.Session == "":
			return nil, fmt.Errorf("%w: the welcome has no session", errProtocol)
		default:
			return message.Welcome, nil
		}
	}
}

func (c *connection) handleWelcome() error {
	s, welcome := c.socket, c.welcome
	isFirst := s.sessionID == ""
	hasExpired := !isFirst && !welcome.Resumed
	s.sessionID = welcome.Session
	s.epoch.Store(welcome.Epoch)
	err := s.updateBuffer(func() error {
		if hasExpired {
			s.buffer.endSession(ErrSessionExpired)
		}
		s.buffer.lastVolatile = nil
		return c.takeOverBuffer()
	})
	if err != nil {
		return err
	}
	if hasExpired && s.options.OnExpire != nil {
		s.options.OnExpire()
	}
	if s.options.OnOpen != nil {
		s.options.OnOpen(s, welcome.Resumed)
	}
	if isFirst {
		close(s.opened)
	}
	return nil
}

// takeOverBuffer makes c the connection that sends the uncommitted messages. It must be called with the socket's mutex.
func (c *connection) takeOverBuffer() error {
	s := c.socket
	c.lastResentNumber = s.buffer.committedCount + uint64(s.buffer.inFlight.Len()+s.buffer.unsent.Len())
	if err := c.acknowledgeMessages(c.welcome.Committed); err != nil {
		return err
	}
	s.buffer.requeueInFlight()
	s.buffer.requeueLastVolatile()
	s.transport, s.nextTransport = c.transport, nil
	return nil
}

// acknowledgeMessages must be called with the socket's mutex.
func (c *connection) acknowledgeMessages(number uint64) error {
	err := c.socket.buffer.acknowledgeMessages(number)
	if c.socket.buffer.totalCost == 0 || c.socket.buffer.committedCount >= c.lastResentNumber {
		c.socket.liveness.resetTimeout()
	}
	return err
}

// readMessages returns the payload of the connection's last message with errConnectionReplaced, or else another error.
func (c *connection) readMessages(transfer *transfer) (endPayload []byte, err error) {
	s := c.socket
	for {
		message, isBinary, err := c.readMessage(&s.liveness)
		if err != nil {
			return nil, err
		}
		s.cursor.RecordMessage(&message)
		switch message.Kind {
		case subprotocol.KindData, subprotocol.KindVolatile:
			s.deliverMessage(Message{Data: message.Payload, Binary: isBinary})
		case subprotocol.KindAck:
			if err := s.updateBuffer(func() error { return c.acknowledgeMessages(message.Number) }); err != nil {
				return nil, err
			}
		case subprotocol.KindPong:
			s.liveness.resetTimeout()
		case subprotocol.KindEpoch:
			c.handleEpoch(message.Number)
		case subprotocol.KindTransfer:
			transfer.handleRequest(message.Transfer)
		case subprotocol.KindToken:
			s.RefreshToken()
		case subprotocol.KindEnd:
			return message.Payload, errConnectionReplaced
		}
	}
}

func (s *Socket) deliverMessage(message Message) {
	if s.options.OnMessage != nil {
		s.options.OnMessage(s, message)
	}
}

func (c *connection) handleEpoch(epoch uint64) {
	s := c.socket
	s.mutex.Lock()
	c.unechoedEpoch = epoch
	s.mutex.Unlock()
	s.raiseEpoch(epoch)
}

func (s *Socket) raiseEpoch(epoch uint64) {
	if epoch > s.Epoch() {
		if s.epoch.Store(epoch); s.options.OnEpoch != nil {
			s.options.OnEpoch(epoch)
		}
	}
}

// takeNextMessage also returns the echo that must precede message, or nil. An idle client sends no
// echo, because a write to a connection that the gateway has closed could discard the unread Close frame.
func (c *connection) takeNextMessage() (echo []byte, message pendingMessage, found bool) {
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	message, found = c.socket.buffer.takeNextMessage(c.welcome.MaxFrameSize)
	if found && c.unechoedEpoch != 0 {
		echo = subprotocol.EncodeEpochEcho(c.unechoedEpoch)
		c.unechoedEpoch = 0
	}
	return echo, message, found
}

// writeMessages stops at the first error without reporting it: the reader may still
// receive a Close frame, which says more.
func (c *connection) writeMessages(pings <-chan struct{}, tokenMessages <-chan []byte) {
	s := c.socket
	if c.switchMessage != nil && c.transport.Write(context.Background(), websocket.MessageText, c.switchMessage) != nil {
		return
	}
	c.switchMessage = nil
	for err := error(nil); err == nil; {
		if len(tokenMessages) > 0 { // A client that always has a message to send must not let its token expire.
			err = c.transport.Write(context.Background(), websocket.MessageText, <-tokenMessages)
			continue
		}
		echo, message, found := c.takeNextMessage()
		if echo != nil && c.transport.Write(context.Background(), websocket.MessageText, echo) != nil {
			return
		}
		if found {
			err = c.transport.Write(context.Background(), message.messageType, message.encoded)
			continue
		}
		select {
		case <-s.writable:
		case tokenMessage := <-tokenMessages:
			err = c.transport.Write(context.Background(), websocket.MessageText, tokenMessage)
		case <-pings:
			err = c.transport.Write(context.Background(), websocket.MessageText, subprotocol.Message{Kind: subprotocol.KindPing}.Append(nil))
		case <-c.ctx.Done():
			return
		}
	}
}
