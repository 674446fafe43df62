package host

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The next owner runs a query again if a crash has lost its reply. See outbox/replies.go.

// listLostReplies returns the omitted replies that the stream's gateway lacks. The stream
// gets no output while there are any, because its OutputAck would then pass them.
func (s *stream) listLostReplies() []*protocol.Output {
	return s.room.outbox.ListLostReplies(&s.cursor, s.getState().Gateway, s.getState().ID)
}

// repeatQuery queues a committed frame again if its reply is lost.
func (s *stream) repeatQuery(seq uint64, input protocol.Event) {
	if seq > s.repeatedSeq && slices.ContainsFunc(s.listLostReplies(), func(reply *protocol.Output) bool { return reply.EventSeq == seq }) {
		s.repeatedSeq = seq
		input.IsVolatile = true // its session has counted it
		s.queueInput(seq, input)
	}
}

// recordQueries follows the turns of events, whose effects are in the pending commit.
func (r *room) recordQueries(events []*queuedEvent, effects *app.Effects) {
	queryCount, replies := findTrailingQueries(events, effects)
	if queryCount < len(events) || effects.Repeat || len(events) == 0 { // The turns of a revert consume no event.
		r.outbox.RequireReplies(r.activity.pipeline.GetLastOutputSeq(&r.header) - uint64(len(replies)))
	}
	if reply := protocol.FindLastLargeReply(replies); reply != nil {
		r.beginReplyWait(r.streams.findStream(reply.Socket.Gateway, reply.Stream), reply)
	}
	for _, event := range events {
		if event.Kind == app.EventInput && event.Seq <= event.Source.repeatedSeq {
			event.Source.replaceLostReplies(event.Seq)
		}
	}
}

// findTrailingQueries returns how many turns at the end of events were queries, and their replies. No other turn follows those.
func findTrailingQueries(events []*queuedEvent, effects *app.Effects) (queryCount int, replies []protocol.Output) {
	if effects.Repeat {
		return 0, nil // The last turn belongs to no event of events.
	}
	outputs := effects.Outputs
	firstIndex := len(outputs)
	for ; queryCount < min(effects.QueryCount, len(events)); queryCount++ {
		event, endIndex := events[len(events)-1-queryCount], firstIndex
		for firstIndex > 0 && hasReply(event, &outputs[firstIndex-1]) {
			firstIndex--
		}
		if firstIndex == endIndex {
			break // A query has at least one reply.
		}
	}
	return queryCount, outputs[firstIndex:]
}

// hasReply reports whether event was a query, and output is one of its replies.
func hasReply(event *queuedEvent, output *protocol.Output) bool {
	return event.Kind == app.EventInput && output.IsQueryReply() &&
		output.Socket.Gateway == event.Gateway && output.Stream == event.Stream && output.EventSeq == event.Seq
}

func (s *stream) replaceLostReplies(eventSeq uint64) {
	for _, reply := range s.listLostReplies() {
		if reply.EventSeq != eventSeq {
			continue
		}
		replacement := protocol.Output{Seq: reply.Seq} // for no gateway
		if s.room.hasClosedSession(reply) {
			// The close would acknowledge the query without its reply. A lost blob closes the socket with 1013 first.
			replacement.Socket, replacement.Blob = reply.Socket, &protocol.Blob{}
		}
		s.room.activity.pipeline.AddReplacement(replacement)
	}
	s.room.requestCommit()
}

// hasClosedSession reports whether the socket of reply has a session, and the room has closed or rebound it since.
func (r *room) hasClosedSession(reply *protocol.Output) bool {
	isClose := func(output protocol.Output) bool {
		return output.Kind == protocol.OutputClose && output.Socket == reply.Socket &&
			(output.FrameCount > 0 || output.Code == protocol.CloseRebound)
	}
	for output := range r.outbox.IterateOutputs(reply.Seq, r.header.OutputSeq) {
		if isClose(*output) {
			return true
		}
	}
	return slices.ContainsFunc(r.activity.pipeline.GetPendingOutputs(), isClose)
}
