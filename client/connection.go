package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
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
	liveness  *livenessMonitor
	// lastResentNumber is at least the number of the last message that was pending when the connection opened.
	lastResentNumber uint64
	// unechoedEpoch is that of the last epoch message, or zero once a message has followed it. The socket's mutex guards it.
	unechoedEpoch uint64
}

// runConnection makes one attempt, and serves the resulting connection until it ends.
// Its writer has stopped when it returns, so two connections never share the buffer.
func (s *Socket) runConnection(ctx context.Context, attemptIndex int) (openDuration time.Duration, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var goroutines sync.WaitGroup
	defer func() {
		cancel(err)
		goroutines.Wait()
		err = context.Cause(ctx)
	}()
	connectTimer := time.AfterFunc(s.options.ConnectTimeout, func() { cancel(errConnectTimeout) })
	defer connectTimer.Stop()

	c, err := s.dialGateway(ctx, attemptIndex)
	if err != nil {
		return 0, err
	}
	// Reads and writes get no cancelable context, which would cost a registration per frame.
	context.AfterFunc(ctx, func() { _ = c.transport.CloseNow() })
	welcome, err := c.readWelcome()
	if err != nil {
		return 0, err
	}
	connectTimer.Stop()
	openTime := time.Now()
	if err := c.handleWelcome(welcome); err != nil {
		return 0, err
	}
	pings := make(chan struct{}, 1)
	goroutines.Go(func() { c.writeMessages(ctx, welcome.MaxFrameSize, pings) })
	goroutines.Go(func() { cancel(c.liveness.waitForTimeout(ctx, s.options.LivenessTimeout, pings)) })
	err = c.readMessages()
	return time.Since(openTime), err
}

func (s *Socket) buildURL(ctx context.Context, attemptIndex int) (*url.URL, error) {
	rawURL, err := s.options.GetURL(ctx, attemptIndex)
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
		token, err := s.options.GetToken(ctx)
		if err != nil {
			return nil, fmt.Errorf("GetToken: %w", err)
		}
		query.Set(tokenParameter, token)
	}
	if s.sessionID != "" {
		query.Set(subprotocol.SessionParameter, s.sessionID)
	}
	roomURL.RawQuery = query.Encode()
	return roomURL, nil
}

func (s *Socket) dialGateway(ctx context.Context, attemptIndex int) (*connection, error) {
	roomURL, err := s.buildURL(ctx, attemptIndex)
	if err != nil {
		return nil, err
	}
	//nolint:bodyclose // websocket.Dial owns the response body.
	transport, response, err := websocket.Dial(ctx, roomURL.String(), &websocket.DialOptions{
		HTTPClient: s.options.HTTPClient, HTTPHeader: s.options.Header, Subprotocols: []string{subprotocol.Name},
	})
	// Once the room has accepted a connection, such a status is more likely a proxy's temporary fault.
	if err != nil && response != nil && s.sessionID == "" && isPermanentStatus(response.StatusCode) {
		body, _ := io.ReadAll(response.Body) // websocket.Dial has buffered up to 1 KiB of it.
		return nil, fmt.Errorf("connect to %s: %w with status %d: %q", roomURL.Host, errUpgradeRefused, response.StatusCode, bytes.TrimSpace(body))
	}
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", roomURL.Host, omitURL(err))
	}
	transport.SetReadLimit(maxReceiveSize)
	return &connection{socket: s, transport: transport, liveness: &s.liveness}, nil
}

func (c *connection) readMessage() (message subprotocol.Message, isBinary bool, err error) {
	c.liveness.isReading.Store(true)
	defer c.liveness.isReading.Store(false)
	messageType, reader, err := c.transport.Reader(context.Background())
	if err != nil {
		return message, false, err
	}
	data, err := io.ReadAll(io.TeeReader(reader, c.liveness))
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
		message, _, err := c.readMessage()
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

func (c *connection) handleWelcome(welcome *subprotocol.Welcome) error {
	s := c.socket
	isFirst := s.sessionID == ""
	hasExpired := !isFirst && !welcome.Resumed
	s.sessionID = welcome.Session
	s.epoch.Store(welcome.Epoch)
	err := s.updateBuffer(func() error {
		if hasExpired {
			s.buffer.endSession(ErrSessionExpired)
		}
		c.lastResentNumber = s.buffer.committedCount + uint64(s.buffer.inFlight.Len()+s.buffer.unsent.Len())
		if err := c.acknowledgeMessages(welcome.Committed); err != nil {
			return err
		}
		s.buffer.requeueInFlight()
		s.transport = c.transport
		return nil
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

// acknowledgeMessages must be called with the socket's mutex.
func (c *connection) acknowledgeMessages(number uint64) error {
	err := c.socket.buffer.acknowledgeMessages(number)
	if c.socket.buffer.totalCost == 0 || c.socket.buffer.committedCount >= c.lastResentNumber {
		c.liveness.resetTimeout()
	}
	return err
}

func (c *connection) readMessages() error {
	s := c.socket
	for {
		message, isBinary, err := c.readMessage()
		switch {
		case err != nil:
			return err
		case message.Kind == subprotocol.KindData && s.options.OnMessage != nil:
			s.options.OnMessage(s, Message{Data: message.Payload, Binary: isBinary})
		case message.Kind == subprotocol.KindAck:
			if err := s.updateBuffer(func() error { return c.acknowledgeMessages(message.Number) }); err != nil {
				return err
			}
		case message.Kind == subprotocol.KindPong:
			c.liveness.resetTimeout()
		case message.Kind == subprotocol.KindEpoch:
			c.handleEpoch(message.Number)
		}
	}
}

func (c *connection) handleEpoch(epoch uint64) {
	s := c.socket
	s.mutex.Lock()
	c.unechoedEpoch = epoch
	s.mutex.Unlock()
	if epoch > s.Epoch() {
		if s.epoch.Store(epoch); s.options.OnEpoch != nil {
			s.options.OnEpoch(epoch)
		}
	}
}

// takeNextMessage also returns the echo that must precede message, or nil. An idle client sends no
// echo, because a write to a connection that the gateway has closed could discard the unread Close frame.
func (c *connection) takeNextMessage(maxFrameSize int) (echo []byte, message pendingMessage, found bool) {
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	message, found = c.socket.buffer.takeNextMessage(maxFrameSize)
	if found && c.unechoedEpoch != 0 {
		echo = subprotocol.EncodeEpochEcho(c.unechoedEpoch)
		c.unechoedEpoch = 0
	}
	return echo, message, found
}

// writeMessages stops at the first error without reporting it: the reader may still
// receive a Close frame, which says more.
func (c *connection) writeMessages(ctx context.Context, maxFrameSize int, pings <-chan struct{}) {
	s := c.socket
	for err := error(nil); err == nil; {
		echo, message, found := c.takeNextMessage(maxFrameSize)
		if echo != nil && c.transport.Write(context.Background(), websocket.MessageText, echo) != nil {
			return
		}
		if found {
			err = c.transport.Write(context.Background(), message.messageType, message.encoded)
			continue
		}
		select {
		case <-s.writable:
		case <-pings:
			err = c.transport.Write(context.Background(), websocket.MessageText, subprotocol.Message{Kind: subprotocol.KindPing}.Append(nil))
		case <-ctx.Done():
			return
		}
	}
}
