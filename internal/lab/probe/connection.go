package probe

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// maxConnectionAge ends a connection whose gateway has become silent.
	maxConnectionAge = 5 * time.Second
	// abortDelay is how long a connection stays open after its actor has left it.
	abortDelay = time.Second
	// clientCloseCode is also that of a deleted object, so only its reason distinguishes a confirmation.
	clientCloseCode = protocol.CloseNormal
)

// connection is one WebSocket, with all that it sent and received.
type connection struct {
	*actor
	socket               *websocket.Client
	token                string
	deadline             env.Instant
	isWritable, hasEnded bool
	isCloseConfirmed     bool

	sent                                []Command
	received                            []Event
	autoRequestCount, autoResponseCount int
}

func dialConnection(a *actor) *connection {
	c := &connection{actor: a, token: a.allocateToken(), deadline: a.loop.Now().Add(maxConnectionAge)}
	options := websocket.DialOptions{
		Address: drawOption(a.Client, a.gatewayAddresses...),
		Target:  path.Join(a.path, a.objectPath) + "?token=" + c.token,
	}
	if a.session != nil {
		options.Subprotocol = subprotocol.Name
		if a.session.id != "" {
			options.Target += "&" + subprotocol.SessionParameter + "=" + a.session.id
		}
	}
	c.socket = websocket.Dial(a.loop, options, c)
	a.activeCount++
	return c
}

func (c *connection) sendCommand(command Command) {
	data := encodeCommand(command)
	if c.session != nil {
		data = subprotocol.Message{Kind: subprotocol.KindData, Payload: data}.Append(nil)
	}
	c.sent = append(c.sent, command)
	c.socket.Send(data, false)
}

func (c *connection) sendAutoRequest() {
	c.autoRequestCount++
	c.socket.Send([]byte(AutoRequest), false)
}

// beginClose sends a Close frame, a reset or nothing. The actor's next connection can overlap with this one.
func (c *connection) beginClose() {
	c.current = nil
	switch c.loop.Rand().IntN(3) {
	case 0:
		c.endConnection()
	case 1:
		if c.isWritable {
			c.socket.Close(clientCloseCode, protocol.CloseReasonCommitted)
		}
	}
	c.loop.AfterFunc(abortDelay, c.endConnection)
}

func (c *connection) endConnection() {
	if !c.hasEnded {
		c.hasEnded = true
		c.socket.Abort()
		c.endActivity()
	}
}

func (c *connection) reportViolation(err error) {
	if err != nil {
		c.endRound(fmt.Errorf("connection %s: %w", c.token, err))
	}
}

// OnOpen sends at once, so that the frames race with the open event.
func (c *connection) OnOpen() {
	if c.session == nil && c.current == c {
		c.isWritable = true
		c.sendBurst()
	}
}

func (c *connection) OnMessage(payload []byte, isBinary bool) {
	switch {
	case c.session != nil:
		c.reportViolation(c.handleEnvelope(payload, isBinary))
	case string(payload) == AutoResponse:
		c.autoResponseCount++
	default:
		c.reportViolation(c.receiveEvent(payload))
	}
}

func (c *connection) OnClose(code protocol.CloseCode, reason string, _ error) {
	if c.isCloseConfirmed = reason == protocol.CloseReasonCommitted; c.isCloseConfirmed {
		c.confirmedCloseCount++
		if code != clientCloseCode {
			c.reportViolation(fmt.Errorf("the echo has the code %d, expected %d", code, clientCloseCode))
		}
	}
	if c.current == c {
		c.current = nil
		var number int
		if _, err := fmt.Sscanf(reason, "frame %d:", &number); err == nil && code == protocol.CloseHandlerFailed && c.session != nil {
			c.reportViolation(c.session.dropFailedCommand(number))
		}
	}
	c.endConnection()
}

func (c *connection) receiveEvent(payload []byte) error {
	c.received = append(c.received, Event{})
	return json.Unmarshal(payload, &c.received[len(c.received)-1])
}

func (c *connection) handleEnvelope(payload []byte, isBinary bool) error {
	message, err := subprotocol.Decode(payload, isBinary)
	switch {
	case message.Kind == subprotocol.KindData:
		return c.receiveEvent(message.Payload)
	case c.current != c: // The next welcome has the session's state.
	case message.Kind == subprotocol.KindAck:
		return c.session.setCommittedCount(int(message.Number))
	case message.Kind == subprotocol.KindWelcome:
		return c.handleWelcome(message.Welcome)
	}
	return err
}

func (c *connection) handleWelcome(welcome *subprotocol.Welcome) error {
	if c.session.id != "" && !welcome.Resumed {
		c.session.hasExpired = true
		c.expiredSessionCount++
		return nil
	}
	c.session.id, c.isWritable = welcome.Session, true
	err := c.session.setCommittedCount(int(welcome.Committed))
	for _, command := range c.session.commands[c.session.committedCount:] {
		c.sendCommand(command)
	}
	return err
}

// checkSocket compares the connection with the room's record of it.
func (c *connection) checkSocket(socket *modelSocket) error {
	if c.isCloseConfirmed && len(socket.inputs) != len(c.sent) {
		return fmt.Errorf("the Close frame was confirmed, but the room applied only %d of %v", len(socket.inputs), c.sent)
	}
	if c.autoResponseCount > c.autoRequestCount || c.isCloseConfirmed && c.autoResponseCount < c.autoRequestCount {
		return fmt.Errorf("received %d auto-responses for %d requests", c.autoResponseCount, c.autoRequestCount)
	}
	return cmp.Or(checkPrefix("the applied frame", socket.inputs, c.sent), checkPrefix("the received frame", c.received, socket.outputs))
}
