// Package storetest provides a store for the tests of its clients. It is one
// process that keeps every shard in memory, speaks the real protocol and checks
// the real conditions.
package storetest

import (
	"errors"
	"log/slog"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Action is what a [Store] does with a request.
type Action uint8

// A link never loses a single message, so the actions that drop one also reset the link.
const (
	Execute        Action = iota
	DropRequest           // the command is not applied
	DropReply             // the command is applied
	HoldRequest           // the command is applied and answered at Resume
	HoldReply             // the command is applied, and answered at Resume
	ReplyBusy             // the command is refused with StatusBusy
	ReplyExhausted        // a read is answered, and a write is refused with StatusDiskFull
)

var errDropped = errors.New("storetest: dropped a message")

// Store is an in-memory store. Its exported fields may be changed between loop callbacks.
type Store struct {
	// QueryCount counts the received leader queries.
	QueryCount int
	// AnnouncesLeaderships is the flag of each report. The store sends no announcement.
	AnnouncesLeaderships bool
	// Latency delays each request. Lowering it can reorder the requests in progress.
	Latency time.Duration
	// Intercept, unless it is nil, chooses the action for each request, resends included.
	Intercept func(*protocol.StoreRequest) Action
	// Term is the term in which the store leads every shard. If it is zero, the store redirects to Leader.
	Term   uint64
	Leader protocol.NodeID
	// Rooms is the stored state. Stores that share the map act as replicas.
	Rooms map[protocol.RoomID]*Room
	// Tombstone is that of every shard.
	Tombstone *protocol.Tombstone

	endpoint *link.Endpoint
	member   protocol.Member
	held     []func()
}

// Start returns a store that listens on address and leads every shard.
func Start(loop env.Loop, id protocol.NodeID, address string) (*Store, error) {
	identity := protocol.Identity{Node: id, Role: protocol.RoleStore, Incarnation: protocol.NewIncarnation(loop.Rand())}
	s := &Store{
		Latency:  time.Millisecond,
		Term:     1,
		Rooms:    map[protocol.RoomID]*Room{},
		endpoint: link.NewEndpoint(loop, identity, nil, slog.New(slog.DiscardHandler)),
	}
	listener, err := s.endpoint.Listen(address, func(*link.Link) link.Handler { return linkHandler{s} })
	if err != nil {
		s.endpoint.Close()
		return nil, err
	}
	s.member = protocol.Member{ID: id, Role: protocol.RoleStore, Incarnation: identity.Incarnation, Address: listener.Addr(), JoinedView: 1}
	return s, nil
}

// AddToView lists the store in view as a replica of every shard. A view without
// shards gets the system shard and one data shard.
func (s *Store) AddToView(view *protocol.View) {
	view.Members = append(view.Members, s.member)
	if len(view.Shards) == 0 {
		view.Shards = []protocol.ShardPlacement{{PreferredLeader: s.member.ID}, {PreferredLeader: s.member.ID}}
	}
	for index := range view.Shards {
		view.Shards[index].Stores = append(view.Shards[index].Stores, s.member.ID)
	}
}

// GetRoom returns the stored state of id, which the caller may change.
func (s *Store) GetRoom(id protocol.RoomID) *Room {
	if s.Rooms[id] == nil {
		s.Rooms[id] = &Room{}
	}
	return s.Rooms[id]
}

// PruneRoom replaces the room id with Tombstone, whatever it stores.
func (s *Store) PruneRoom(id protocol.RoomID) {
	s.Tombstone = s.Tombstone.ApplyPrune(&protocol.Command{}, &s.GetRoom(id).Header)
	s.Rooms[id] = &Room{Header: protocol.RoomHeader{Epoch: s.Tombstone.Epoch}}
}

// Stall holds every request until Resume.
func (s *Store) Stall() { s.Intercept = func(*protocol.StoreRequest) Action { return HoldRequest } }

// Resume clears Intercept and continues with the held requests and replies, in order.
func (s *Store) Resume() {
	held := s.held
	s.Intercept, s.held = nil, nil
	for _, resume := range held {
		resume()
	}
}

// SendActivate asks the host at address to activate room, as a shard leader does
// for a due alarm or a removed owner.
func (s *Store) SendActivate(address string, room protocol.RoomID) {
	s.endpoint.Dial(address, 0, protocol.ClassControl, linkHandler{s}).
		Send(&protocol.Activate{Room: room, Owner: s.GetRoom(room).Header.Owner})
}

// Close closes the store's listener and links.
func (s *Store) Close() { s.endpoint.Close() }

func (s *Store) handleRequest(l *link.Link, request *protocol.StoreRequest) {
	action := Execute
	if s.Intercept != nil {
		action = s.Intercept(request)
	}
	switch action {
	case Execute:
		l.Send(s.executeRequest(request))
	case DropRequest:
		l.Fail(errDropped)
	case DropReply:
		s.executeRequest(request)
		l.Fail(errDropped)
	case HoldRequest:
		s.held = append(s.held, func() { l.Send(s.executeRequest(request)) })
	case HoldReply:
		reply := s.executeRequest(request)
		s.held = append(s.held, func() { l.Send(reply) })
	case ReplyBusy:
		l.Send(&protocol.StoreReply{ID: request.ID, Result: protocol.Result{Status: protocol.StatusBusy}})
	case ReplyExhausted:
		reply := &protocol.StoreReply{ID: request.ID, Result: protocol.Result{Status: protocol.StatusDiskFull}}
		if request.Command.Operation.IsRead() {
			reply = s.executeRequest(request)
		}
		reply.IsStorageFull, reply.IsExhausted = true, true
		l.Send(reply)
	}
}

func (s *Store) executeRequest(request *protocol.StoreRequest) *protocol.StoreReply {
	if s.Term == 0 {
		return &protocol.StoreReply{ID: request.ID, Result: protocol.Result{Status: protocol.StatusNotLeader}, Leader: s.Leader}
	}
	result := s.GetRoom(request.Command.Room).Execute(&request.Command)
	result.Tombstone = s.Tombstone
	return &protocol.StoreReply{ID: request.ID, Result: result}
}

func (s *Store) reportLeaders(l *link.Link, query *protocol.LeaderQuery) {
	s.QueryCount++
	leader := s.Leader
	if s.Term != 0 {
		leader = s.member.ID
	}
	report := protocol.LeaderReport{AnnouncesLeaderships: s.AnnouncesLeaderships}
	for _, shard := range query.Shards {
		report.Leaders = append(report.Leaders, protocol.ShardLeader{Shard: shard, Leader: leader, Term: s.Term})
	}
	l.Send(&report)
}

type linkHandler struct{ *Store }

func (h linkHandler) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.StoreRequest:
		h.endpoint.Loop().AfterFunc(h.Latency, func() { h.handleRequest(l, message) })
	case *protocol.LeaderQuery:
		h.reportLeaders(l, message)
	}
}

func (linkHandler) OnClose(*link.Link, error) {}
