package roomtest

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/replay"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// session is the state of a client that can resume.
type session struct {
	id      string
	attempt uint64
	// cursor is nil while the client has a connection. missedOutputs has all of the room's outputs since then.
	cursor        *protocol.ReplayCursor
	missedOutputs []protocol.Output
	// rebind is the last, or zero on a socket's first connection.
	rebind protocol.Rebind
	// replayIndex is that of the frame in Client.received which the replay replaces.
	replayIndex int
}

// ConnectSession is like [Room.ConnectWith], for a Go or TypeScript client.
// With [roomd.Type.ResumeGracePeriod], its socket outlives a lost connection.
func (r *Room) ConnectSession(request roomd.Request) *Client {
	r.sessionCount++
	client := &Client{room: r, request: request, session: &session{id: fmt.Sprint(r.sessionCount)}}
	client.dialSession()
	return client
}

// LoseConnection ends the connection without a Close frame, as a network does that fails. It has no effect on a closed one.
func (c *Client) LoseConnection() {
	if !c.IsOpen() {
		return
	}
	c.markDisconnected()
	delete(c.room.gateway.clients, c.connection.ID)
	c.room.runInput(protocol.Event{Kind: protocol.EventClose, Socket: c.connection.ID, Code: roomd.CloseAbnormal, MayResume: c.session != nil})
}

// Resume reconnects a client of [Room.ConnectSession] after [Client.LoseConnection] or [Room.CrashGateway]. If isReplayed is
// true, it has the same socket, and [Client.Receive] returns the frames that it has missed. Otherwise it has a new socket.
func (c *Client) Resume() (isReplayed bool) {
	if c.session == nil || c.session.cursor == nil {
		c.room.t.Helper()
		c.room.t.Fatalf("roomtest: Resume needs a client of ConnectSession that has lost its connection")
	}
	c.dialSession()
	return c.session.rebind.Count > 0
}

func (c *Client) markDisconnected() {
	c.closeStatus = roomd.CloseStatus{Code: roomd.CloseAbnormal}
	if c.session != nil {
		c.session.cursor = &protocol.ReplayCursor{Connection: c.connection, Epoch: c.room.host.Epoch}
		c.room.disconnectedSessions[c.session] = true
	}
}

func (c *Client) dialSession() {
	r, s := c.room, c.session
	s.attempt++
	s.rebind, c.isAccepted = protocol.Rebind{}, false
	c.connection, c.closeStatus, c.relay, c.tags = r.gateway.allocateConnection(), roomd.CloseStatus{}, nil, nil
	r.gateway.clients[c.connection.ID] = c
	input := newRequestEvent(protocol.EventOpen, c.connection.ID, c.request)
	request := input.Request
	request.Session, request.Attempt, request.CanTransfer, request.CanReplay, request.Cursor = s.id, s.attempt, true, true, s.cursor
	r.runInputEvent(app.Event{Input: input, CanReplay: s.cursor != nil && s.getHistory().CheckCursor(s.cursor) == replay.Replayed})
	if s.rebind.Count > 0 {
		c.receiveReplay()
	}
	delete(r.disconnectedSessions, s)
	s.cursor, s.missedOutputs = nil, nil
}

func (s *session) getHistory() replay.History {
	return replay.History{Tail: new(replay.Tail), Epoch: s.cursor.Epoch, Unsubmitted: [2][]protocol.Output{s.missedOutputs}}
}

// recordOutputs keeps those that precede the session's rebind.
func (s *session) recordOutputs(outputs []protocol.Output) {
	if s.rebind.Cursor == nil || *s.rebind.Cursor != *s.cursor {
		s.missedOutputs = append(s.missedOutputs, outputs...)
	}
}

func (c *Client) applyRebind(output *protocol.Output) {
	_ = wire.Decode(output.Payload, &c.session.rebind) // this build has encoded it
	c.session.replayIndex = len(c.received)
}

// receiveReplay does the part of a host, which inserts the missed frames at the rebind.
func (c *Client) receiveReplay() {
	encoded, _ := c.session.getHistory().EncodeFrames(c.session.cursor, c.tags)
	frames, _ := subprotocol.DecodeReplay(encoded)
	replayed := make([]*protocol.Output, len(frames))
	for index, frame := range frames {
		replayed[index] = &protocol.Output{Payload: frame.Payload, Binary: frame.IsBinary}
	}
	c.received = slices.Replace(c.received, c.session.replayIndex, c.session.replayIndex+1, replayed...)
}
