package probe

import (
	"bytes"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	sessionPingInterval   = 2 * time.Second
	sessionSilenceTimeout = 3 * sessionPingInterval
)

// sessionHandler is the application of a [presenceSession].
type sessionHandler interface {
	handleFrame(frame string)
	// handleRebind follows a transfer or a replay, and precedes the frames of the new connection.
	handleRebind(isReplay bool)
	// handleNewSocket precedes the frames of a socket that continues no other.
	handleNewSocket()
}

// presenceSession is a roomd.v1 client that transfers and replays, and resends messages as docs/protocol.md prescribes.
type presenceSession struct {
	loop     env.Loop
	gateways []string
	path     string
	query    url.Values
	handler  sessionHandler

	parameters subprotocol.Parameters
	cursor     subprotocol.Cursor
	// current is nil while the session waits to reconnect, and next is nil except during a transfer.
	current, next *sessionConnection
	isClosed      bool

	// unacknowledged has the numbered messages above committedCount.
	unacknowledged []string
	committedCount uint64
	// lastVolatile, unless empty, was sent after the message lastVolatileNumber.
	lastVolatile       string
	lastVolatileNumber uint64
}

type sessionConnection struct {
	*websocket.Client
	session     *presenceSession
	welcome     *subprotocol.Welcome
	isServing   bool
	receiveTime env.Instant
	// heldEvents are those of a transfer's new connection before the switch.
	heldEvents []func()
	// ticket is that of the last transfer request, and endPayload that of the last message if hasEnded is set.
	ticket     string
	endPayload []byte
	hasEnded   bool
}

func (s *presenceSession) dialConnection(ticket string) *sessionConnection {
	s.parameters.Attempt++
	parameters, query := s.parameters, maps.Clone(s.query)
	if parameters.Ticket = ticket; ticket == "" {
		parameters.Cursor = s.cursor.Encode()
	}
	parameters.AddToQuery(query)
	c := &sessionConnection{session: s, receiveTime: s.loop.Now()}
	c.Client = websocket.Dial(s.loop, websocket.DialOptions{
		Address: s.gateways[s.loop.Rand().IntN(len(s.gateways))], Target: s.path + "?" + query.Encode(), Subprotocol: subprotocol.Name,
	}, c)
	s.loop.AfterFunc(sessionPingInterval, c.checkLiveness)
	return c
}

func (s *presenceSession) isServing() bool { return s.current != nil && s.current.isServing }

func (s *presenceSession) abortConnections() {
	for _, c := range []*sessionConnection{s.current, s.next} {
		if c != nil {
			c.Abort()
		}
	}
	s.current, s.next = nil, nil
}

// reconnectAfter drops the session's connections without a Close frame.
func (s *presenceSession) reconnectAfter(delay time.Duration) {
	s.abortConnections()
	s.loop.AfterFunc(delay, func() {
		if !s.isClosed && s.current == nil {
			s.current = s.dialConnection("")
		}
	})
}

func (s *presenceSession) closeSession() {
	if s.isClosed = true; s.isServing() {
		s.current.Close(protocol.CloseNormal, "")
		s.current = nil
	}
	s.abortConnections()
}

// sendMessage requires isServing.
func (s *presenceSession) sendMessage(text string, isVolatile bool) {
	if isVolatile {
		s.lastVolatile, s.lastVolatileNumber = text, s.committedCount+uint64(len(s.unacknowledged))
		s.current.sendEnvelope(subprotocol.KindVolatile, text)
	} else {
		s.unacknowledged = append(s.unacknowledged, text)
		s.current.sendEnvelope(subprotocol.KindData, text)
	}
}

func (s *presenceSession) recordAck(number uint64) {
	if number > s.committedCount {
		s.unacknowledged, s.committedCount = s.unacknowledged[number-s.committedCount:], number
	}
}

// continueSocket follows the switch of a transfer, or the frames of a replay.
func (s *presenceSession) continueSocket() {
	c := s.current
	c.isServing, s.cursor = true, subprotocol.NewCursor(c.welcome)
	s.recordAck(c.welcome.Committed)
	for index := 0; index <= len(s.unacknowledged); index++ {
		if s.lastVolatile != "" && s.lastVolatileNumber == s.committedCount+uint64(index) {
			c.sendEnvelope(subprotocol.KindVolatile, s.lastVolatile)
		}
		if index < len(s.unacknowledged) {
			c.sendEnvelope(subprotocol.KindData, s.unacknowledged[index])
		}
	}
}

func (s *presenceSession) beginTransfer(previous *sessionConnection) {
	if s.current == previous && s.next == nil && !previous.hasEnded {
		s.next = s.dialConnection(previous.ticket)
	}
}

func (s *presenceSession) switchIfComplete() {
	previous, next := s.current, s.next
	switch {
	case !previous.hasEnded:
	case next == nil:
		s.reconnectAfter(0)
	case next.welcome != nil:
		s.current, s.next = next, nil
		s.handler.handleRebind(false)
		next.Send(subprotocol.EncodeSwitch(previous.endPayload, next.welcome), false)
		s.continueSocket()
		for _, event := range next.heldEvents {
			event()
		}
	}
}

func (c *sessionConnection) sendEnvelope(kind subprotocol.Kind, text string) {
	if !c.hasEnded {
		c.Send(subprotocol.Message{Kind: kind, Payload: []byte(text)}.Append(nil), false)
	}
}

func (c *sessionConnection) checkLiveness() {
	switch s := c.session; {
	case c != s.current && c != s.next:
	case s.loop.Now().Sub(c.receiveTime) > sessionSilenceTimeout && c == s.current:
		s.reconnectAfter(0)
	default:
		if c.isServing {
			c.sendEnvelope(subprotocol.KindPing, "")
		}
		s.loop.AfterFunc(sessionPingInterval, c.checkLiveness)
	}
}

// OnOpen implements websocket.ClientHandler.
func (*sessionConnection) OnOpen() {}

// OnMessage implements websocket.ClientHandler.
func (c *sessionConnection) OnMessage(payload []byte, isBinary bool) {
	s := c.session
	c.receiveTime = s.loop.Now()
	message, _ := subprotocol.Decode(bytes.Clone(payload), isBinary)
	switch {
	case c == s.next && c.welcome == nil:
		c.welcome = message.Welcome
		s.switchIfComplete()
	case c == s.next:
		payload := slices.Clone(payload)
		c.heldEvents = append(c.heldEvents, func() { c.OnMessage(payload, isBinary) })
	case c != s.current:
	case c.welcome == nil:
		c.handleWelcome(message.Welcome)
	case c.isServing:
		c.handleMessage(&message)
	case message.Kind == subprotocol.KindData:
		s.handler.handleRebind(true)
		frames, _ := subprotocol.DecodeReplay(message.Payload)
		for _, frame := range frames {
			s.handler.handleFrame(string(frame.Payload))
		}
		s.continueSocket()
	}
}

// handleWelcome discards the messages of a socket that does not continue, because they name its ID.
func (c *sessionConnection) handleWelcome(welcome *subprotocol.Welcome) {
	s := c.session
	if c.welcome, s.parameters.Session = welcome, welcome.Session; !welcome.Replayed {
		s.unacknowledged, s.committedCount, s.lastVolatile = nil, welcome.Committed, ""
		c.isServing, s.cursor = true, subprotocol.NewCursor(welcome)
		s.handler.handleNewSocket()
	}
}

func (c *sessionConnection) handleMessage(message *subprotocol.Message) {
	s := c.session
	s.cursor.RecordMessage(message)
	switch message.Kind {
	case subprotocol.KindData, subprotocol.KindVolatile:
		s.handler.handleFrame(string(message.Payload))
	case subprotocol.KindAck:
		s.recordAck(message.Number)
	case subprotocol.KindTransfer:
		c.ticket = message.Transfer.Ticket
		s.beginTransfer(c)
	case subprotocol.KindEnd:
		c.endPayload, c.hasEnded = message.Payload, true
		c.Abort()
		s.switchIfComplete()
	}
}

// OnClose implements websocket.ClientHandler.
func (c *sessionConnection) OnClose(code protocol.CloseCode, reason string, err error) {
	switch s := c.session; {
	case c == s.next && c.welcome != nil:
		c.heldEvents = append(c.heldEvents, func() { c.OnClose(code, reason, err) })
	case c == s.next:
		previous := s.current
		s.next = nil
		s.switchIfComplete()
		s.loop.AfterFunc(subprotocol.MinTransferBackoff, func() { s.beginTransfer(previous) })
	case c == s.current && !c.hasEnded:
		s.reconnectAfter(subprotocol.MinTransferBackoff)
	}
}
