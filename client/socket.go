// Package client connects Go programs to rooms.
//
// A [Socket] speaks the WebSocket subprotocol roomd.v1. It keeps each message until
// the room has committed it, and reconnects through any of several gateways, so
// messages apply in order and exactly once even if a gateway crashes.
//
// A gateway that shuts down asks the Socket to move to another, which the application does not notice.
// If the room's type has a ResumeGracePeriod, the Socket also outlives a lost connection, and gets the messages that it has
// missed. Otherwise the next connection is a new socket to the room, whose open handler should send the current state.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/coder/websocket"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// Message is a WebSocket message. Data must be UTF-8 unless Binary is set.
type Message struct {
	Data   []byte
	Binary bool
}

// Text returns a text message.
func Text(text string) Message { return Message{Data: []byte(text)} }

// Socket is a session with one room, across any number of connections. Its methods
// are safe for concurrent use.
type Socket struct {
	liveness livenessMonitor

	options Options
	cancel  context.CancelFunc
	// opened is closed at the first welcome, and done when runConnections returns.
	opened, done chan struct{}
	// writable tells the writer that the buffer may have a message for it.
	writable chan struct{}
	// tokenRequests holds an unanswered call of RefreshToken.
	tokenRequests chan struct{}
	// tokenMutex keeps a transfer and a refresh from calling GetToken concurrently.
	tokenMutex sync.Mutex
	// lastTokenMessage is nil unless a token is newer than that of the last attempt. The connection that results from
	// that attempt repeats it, because the room ignores the previous connection from a transfer's rebind on.
	lastTokenMessage atomic.Pointer[[]byte]
	// lastToken is the last result of GetToken.
	lastToken atomic.Pointer[string]
	epoch     atomic.Uint64

	// upgradeMutex is held during the upgrade of a transfer. Its request can take the socket, so Close waits until it can
	// send a Close frame on that connection. The room would otherwise see 1006.
	upgradeMutex sync.Mutex

	// These belong to the goroutine of runConnections. A transfer borrows the first two.
	attemptCount     int
	sessionID        string
	lastAttemptError error
	// cursor is that of the last connection that was served.
	cursor subprotocol.Cursor

	mutex  sync.Mutex
	buffer sendBuffer
	// transport is nil unless the room has accepted the current connection.
	transport *websocket.Conn
	// nextTransport is that of the latest attempt to transfer the socket away from transport, or nil.
	nextTransport *websocket.Conn
	// err is set once, when the socket ends.
	err error
}

// Dial connects to a room. It retries until the room accepts a connection, the server
// sends a terminal close code or HTTP status, or ctx ends. ctx has no effect after Dial returns.
func Dial(ctx context.Context, options Options) (*Socket, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, fmt.Errorf("client: %w", err)
	}
	socketContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s := &Socket{
		options: options, cancel: cancel, buffer: sendBuffer{maxCost: options.MaxBufferedBytes},
		opened: make(chan struct{}), done: make(chan struct{}), writable: make(chan struct{}, 1), tokenRequests: make(chan struct{}, 1),
	}
	go func() {
		defer close(s.done)
		defer cancel()
		s.markClosed(fmt.Errorf("%w: %w", ErrClosed, s.runConnections(socketContext)))
	}()
	select {
	case <-s.opened:
		return s, nil
	case <-s.done:
		return nil, s.Err()
	case <-ctx.Done():
		cancel()
		<-s.done
		return nil, fmt.Errorf("client: dial: %w", errors.Join(ctx.Err(), s.lastAttemptError))
	}
}

// Send is [Socket.Enqueue] followed by [Receipt.Wait].
func (s *Socket) Send(ctx context.Context, message Message) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	receipt, err := s.Enqueue(message)
	if err != nil {
		return err
	}
	return receipt.Wait(ctx)
}

// Enqueue queues a copy of message, also while disconnected. It does not block.
// Messages apply in the order in which they were queued.
func (s *Socket) Enqueue(message Message) (*Receipt, error) {
	return s.enqueueEnvelope(subprotocol.KindData, message)
}

// SendVolatile is like [Socket.Enqueue] for a message that a later one replaces, such as a
// cursor position. It is neither acknowledged nor resent, so a lost connection can lose it.
// If its handler only sets presence, it costs the room no commit.
func (s *Socket) SendVolatile(message Message) error {
	_, err := s.enqueueEnvelope(subprotocol.KindVolatile, message)
	return err
}

func (s *Socket) enqueueEnvelope(kind subprotocol.Kind, message Message) (*Receipt, error) {
	messageType := websocket.MessageText
	if message.Binary {
		messageType = websocket.MessageBinary
	} else if !utf8.Valid(message.Data) {
		return nil, errors.New("client: Message.Data is not UTF-8, and Message.Binary is false")
	}
	envelope := subprotocol.Message{Kind: kind, Payload: message.Data}
	pending := pendingMessage{messageType, envelope.Append(make([]byte, 0, 1+len(message.Data))), &Receipt{done: make(chan struct{})}}
	if err := s.updateBuffer(func() error { return s.buffer.addMessage(pending) }); err != nil {
		return nil, err
	}
	return pending.receipt, nil
}

// Epoch returns the room's latest known epoch, which grows when it changes hosts.
func (s *Socket) Epoch() uint64 { return s.epoch.Load() }

// Done is closed once the socket has ended and its last callback has returned.
func (s *Socket) Done() <-chan struct{} { return s.done }

// Err returns nil until the socket ends, and then an error that wraps [ErrClosed].
func (s *Socket) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// Close ends the socket with code 1000. Pending messages fail with [ErrClosed], so
// wait for their receipts first. The error is that of the closing handshake.
func (s *Socket) Close() error {
	defer s.cancel()
	s.upgradeMutex.Lock()
	transport, nextTransport := s.markClosed(ErrClosed)
	s.upgradeMutex.Unlock()
	if transport == nil {
		return nil
	}
	// Either connection can have the socket.
	isNextClosed := nextTransport != nil && nextTransport.Close(websocket.StatusNormalClosure, "") == nil
	if err := transport.Close(websocket.StatusNormalClosure, ""); !isNextClosed {
		return err
	}
	return nil
}

// markClosed ends the socket, unless it has ended, and returns the connections to close.
func (s *Socket) markClosed(cause error) (transport, nextTransport *websocket.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, nil
	}
	s.err = cause
	s.buffer.endSession(cause)
	return s.transport, s.nextTransport
}

// updateBuffer calls update with the mutex held and wakes the writer, unless the socket has ended.
func (s *Socket) updateBuffer(update func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	defer sendSignal(s.writable)
	return update()
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
