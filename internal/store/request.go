package store

import (
	"bytes"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// request is what answering a command needs. It shares no memory with the command's message.
type request struct {
	link *link.Link // nil for a request of the pruner
	id   uint64
	room protocol.RoomID
	// read is a copy of the command, if it is a read.
	read         *protocol.Command
	shard        protocol.ShardID
	operation    protocol.Operation
	isBackground bool
}

func newRequest(l *link.Link, message *protocol.StoreRequest, dataShardCount int) request {
	command := &message.Command
	r := request{
		link: l, id: message.ID, room: command.Room, shard: command.Room.Shard(dataShardCount),
		operation: command.Operation, isBackground: message.Background,
	}
	if command.Operation.IsRead() {
		r.read = new(*command)
		r.read.Range.Start, r.read.Range.End = bytes.Clone(command.Range.Start), bytes.Clone(command.Range.End)
	}
	return r
}

// clientHandler serves the links of hosts and controllers.
type clientHandler struct{ *Store }

// GetScratchMessage implements [link.ScratchHandler].
func (h clientHandler) GetScratchMessage(messageType protocol.MessageType) protocol.Message {
	if messageType != protocol.TypeStoreRequest {
		return nil
	}
	h.receivedRequest.Command.Recycle()
	return &h.receivedRequest
}

func (h clientHandler) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.StoreRequest:
		h.handleRequest(l, message)
	case *protocol.LeaderQuery:
		l.Send(h.buildLeaderReport(message.Shards))
	case *protocol.RecoveryList:
		if h.isOwnCluster(l) {
			h.replicas.AddForcedRecoveries(message.Recoveries)
		}
	case *protocol.AcknowledgedCommits:
		h.addAcknowledgedCommits(message)
	}
}

func (s *Store) addAcknowledgedCommits(commits *protocol.AcknowledgedCommits) {
	if view := s.cluster.view; view != nil && view.Cluster == commits.Cluster {
		s.replicas.AddAcknowledgedCommits(commits)
	}
}

func (h clientHandler) OnClose(l *link.Link, _ error) { h.announcer.links.Remove(l) }

func (s *Store) handleRequest(l *link.Link, message *protocol.StoreRequest) {
	// A link that was accepted before this store joined a cluster may be another cluster's.
	if view, cluster := s.cluster.view, l.Peer().Cluster; view == nil || cluster != 0 && cluster != view.Cluster {
		l.Send(&protocol.StoreReply{ID: message.ID, Result: protocol.Result{Status: protocol.StatusNotLeader}})
		return
	}
	r := newRequest(l, message, s.cluster.view.DataShardCount())
	switch leader := s.leaders[r.shard]; {
	case leader == nil:
		s.sendStatus(r, protocol.StatusNotLeader)
	case r.operation == protocol.OpInspect:
		s.inspectRoom(r)
	case r.operation == protocol.OpLoad:
		s.handleLoad(leader, r)
	case r.operation == protocol.OpAcquire:
		s.handleAcquire(leader, r, &message.Command)
	case r.operation == protocol.OpCommit:
		s.handleCommit(leader, r, &message.Command)
	default:
		leader.enqueueRequest(r, &message.Command)
	}
}

// handleLoad needs no proof of leadership: the state at an epoch's commit is the same
// on every replica. A load that fails the check may be waiting for a pipelined commit,
// or this leader may be stale, so it is checked again in log order.
func (s *Store) handleLoad(leader *leader, r request) {
	if s.checkLocally(r, r.read).Status == protocol.StatusOK {
		s.serveLoad(r)
	} else {
		leader.enqueueRequest(r, r.read)
	}
}

// serveLoad takes a load that has passed its check. An outbox is in the record that the check has read.
func (s *Store) serveLoad(r request) {
	if !r.read.ReadsOutbox {
		s.loader.enqueueLoad(r)
	} else if outbox, err := s.rooms.GetOutbox(r.shard, r.room); err != nil {
		s.sendResult(r, s.reportReadError(r, err))
	} else {
		s.sendResult(r, protocol.Result{Outbox: r.read.SelectOutboxPage(outbox)})
	}
}

// handleAcquire refuses without logging. A refusal changes nothing, and the owner that
// it names can be outdated on arrival in any case. It must not overtake the room's
// earlier commands, one of which may be a transfer to the caller or a release.
func (s *Store) handleAcquire(leader *leader, r request, command *protocol.Command) {
	if result := s.checkLocally(r, command); result.Status == protocol.StatusOwned && !leader.hasUnanswered(r.room) {
		s.sendResult(r, result)
	} else {
		leader.enqueueRequest(r, command)
	}
}

// handleCommit keeps the values of a fenced or already applied commit out of the log, because they may have been erased since.
// It logs a load with the same Epoch and CommitSeq instead. That gets the same status as the commit,
// in log order and from a quorum, and has no effect in any state.
func (s *Store) handleCommit(leader *leader, r request, command *protocol.Command) {
	header, err := s.rooms.GetHeader(r.shard, r.room)
	if err != nil {
		s.sendResult(r, s.reportReadError(r, err))
		return
	}
	// A later epoch or a gap may only await a command that is still in the pipeline.
	if status, hasEffect := header.CheckCommand(command); !hasEffect && status != protocol.StatusGap && command.Epoch <= header.Epoch {
		command = &protocol.Command{Operation: protocol.OpLoad, Room: command.Room, Epoch: command.Epoch, CommitSeq: command.CommitSeq}
	}
	leader.enqueueRequest(r, command)
}

func (s *Store) inspectRoom(r request) {
	s.replicas.ReadBarrier(r.shard, func(err error) {
		if err != nil {
			s.sendStatus(r, convertError(err))
		} else {
			s.sendResult(r, s.checkLocally(r, r.read))
		}
	})
}

// checkLocally evaluates the condition of command against the applied state, and returns it with the header.
func (s *Store) checkLocally(r request, command *protocol.Command) protocol.Result {
	header, err := s.rooms.GetHeader(r.shard, r.room)
	if err != nil {
		return s.reportReadError(r, err)
	}
	status, _ := header.CheckCommand(command)
	return protocol.Result{Status: status, Header: header}
}

func (s *Store) reportReadError(r request, err error) protocol.Result {
	s.config.Logger.Warn("cannot read a room", "room", r.room, "error", err)
	return protocol.Result{Status: protocol.StatusBusy}
}

func (s *Store) sendStatus(r request, status protocol.Status) {
	s.sendResult(r, protocol.Result{Status: status})
}

func (s *Store) sendResult(r request, result protocol.Result) {
	s.metrics.countCommand(r.operation, result.Status)
	if r.link == nil {
		s.pruner.handleResult(r.operation, result.Status)
		return
	}
	s.reply.ID, s.reply.Result = r.id, result
	s.reply.Commit = s.replicas.GetLastCommit(r.shard)
	if result.Status == protocol.StatusNotLeader {
		s.reply.Leader = s.replicas.GetLeader(r.shard)
	}
	currentSpace, lastingSpace := s.replicas.GetSpaceLevels(r.shard)
	s.reply.IsExhausted = max(currentSpace, lastingSpace) == replication.SpaceExhausted
	s.reply.IsStorageFull = lastingSpace >= replication.SpaceLow
	s.reply.AcceptsMigrations = lastingSpace == replication.SpaceLow && s.hasMigrationBudget()
	r.link.Send(&s.reply)
	s.reply = protocol.StoreReply{}
}

func (s *Store) buildLeaderReport(shards []protocol.ShardID) *protocol.LeaderReport {
	report := &protocol.LeaderReport{Leaders: make([]protocol.ShardLeader, len(shards)), AnnouncesLeaderships: true}
	for index, shard := range shards {
		report.Leaders[index] = protocol.ShardLeader{Shard: shard, Leader: s.replicas.GetLeader(shard)}
		if s.leaders[shard] != nil {
			report.Leaders[index].Term = s.replicas.GetTerm(shard)
		}
		if s.replicas.IsSpaceExhausted(shard) {
			report.ExhaustedShards = append(report.ExhaustedShards, shard)
		}
	}
	return report
}
