package store

import (
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// request is a command with the link on which it is answered.
type request struct {
	*protocol.StoreRequest
	link  *link.Link
	shard protocol.ShardID
}

// clientHandler serves the links of hosts and controllers.
type clientHandler struct{ *Store }

func (h clientHandler) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.StoreRequest:
		h.handleRequest(request{StoreRequest: message, link: l})
	case *protocol.LeaderQuery:
		h.reportLeaders(l, message)
	}
}

func (clientHandler) OnClose(*link.Link, error) {}

func (s *Store) handleRequest(r request) {
	// A link that was accepted before this store joined a cluster may be another cluster's.
	if view, cluster := s.cluster.view, r.link.Peer().Cluster; view == nil || cluster != 0 && cluster != view.Cluster {
		r.link.Send(&protocol.StoreReply{ID: r.ID, Result: protocol.Result{Status: protocol.StatusNotLeader}})
		return
	}
	r.shard = r.Command.Room.Shard(s.cluster.view.DataShardCount())
	switch leader := s.leaders[r.shard]; {
	case leader == nil:
		s.sendStatus(r, protocol.StatusNotLeader)
	case r.Command.Operation == protocol.OpInspect:
		s.inspectRoom(r)
	case r.Command.Operation == protocol.OpLoad:
		s.handleLoad(leader, r)
	case r.Command.Operation == protocol.OpAcquire:
		s.handleAcquire(leader, r)
	default:
		leader.enqueueRequest(r)
	}
}

// handleLoad needs no proof of leadership: the state at an epoch's commit is the same
// on every replica. A load that fails the check may be waiting for a pipelined commit,
// or this leader may be stale, so it is checked again in log order.
func (s *Store) handleLoad(leader *leader, r request) {
	if s.checkLocally(r).Status == protocol.StatusOK {
		s.loader.enqueueLoad(r)
	} else {
		leader.enqueueRequest(r)
	}
}

// handleAcquire refuses without logging. A refusal changes nothing, and the owner that
// it names can be outdated on arrival in any case. It must not overtake the room's
// earlier commands, one of which may be a transfer to the caller or a release.
func (s *Store) handleAcquire(leader *leader, r request) {
	if result := s.checkLocally(r); result.Status == protocol.StatusOwned && !leader.hasUnanswered(r.Command.Room) {
		s.sendResult(r, result)
	} else {
		leader.enqueueRequest(r)
	}
}

func (s *Store) inspectRoom(r request) {
	s.replicas.ReadBarrier(r.shard, func(err error) {
		if err != nil {
			s.sendStatus(r, convertError(err))
		} else {
			s.sendResult(r, s.checkLocally(r))
		}
	})
}

// checkLocally evaluates the condition of r against the applied state, and returns it with the header.
func (s *Store) checkLocally(r request) protocol.Result {
	header, err := s.rooms.GetHeader(r.shard, r.Command.Room)
	if err != nil {
		return s.reportReadError(r, err)
	}
	status, _ := header.CheckCommand(&r.Command)
	return protocol.Result{Status: status, Header: header}
}

func (s *Store) reportReadError(r request, err error) protocol.Result {
	s.config.Logger.Warn("cannot read a room", "room", r.Command.Room, "error", err)
	return protocol.Result{Status: protocol.StatusBusy}
}

func (s *Store) sendStatus(r request, status protocol.Status) {
	s.sendResult(r, protocol.Result{Status: status})
}

func (s *Store) sendResult(r request, result protocol.Result) {
	s.metrics.countCommand(r.Command.Operation, result.Status)
	s.reply.ID, s.reply.Result = r.ID, result
	if result.Status == protocol.StatusNotLeader {
		s.reply.Leader = s.replicas.GetLeader(r.shard)
	}
	r.link.Send(&s.reply)
	s.reply = protocol.StoreReply{}
}

func (s *Store) reportLeaders(l *link.Link, query *protocol.LeaderQuery) {
	report := protocol.LeaderReport{Leaders: make([]protocol.ShardLeader, len(query.Shards))}
	for index, shard := range query.Shards {
		report.Leaders[index] = protocol.ShardLeader{Shard: shard, Leader: s.replicas.GetLeader(shard)}
		if s.leaders[shard] != nil {
			report.Leaders[index].Term = s.replicas.GetTerm(shard)
		}
	}
	l.Send(&report)
}
