// Package host runs rooms. It owns everything about a room that is distributed,
// and leaves objects, keys and sockets to an [app.Application].
//
// An edit takes this path:
//
//	stream_link.go        routes a gateway's message to its stream
//	stream.go             drops duplicate events and queues the rest
//	room_wake.go          queues a room that has no instance
//	turn.go               runs the queue in batches, on an executor
//	turn_commit.go        submits the effects, without waiting for earlier commits
//	output_outbox.go      sends the outputs of acknowledged commits
//
// A planned move takes this one:
//
//	move_queue.go         queues the rooms that move_drain.go, move_shed.go or an operator selects
//	move_taskwait.go      holds those with running tasks
//	move_source.go        offers a room, and switches its owner with one commit
//	move_copy.go          sends its key cache meanwhile
//	move_arrival.go       admits the offer, and takes the room after the switch
//	move_construction.go  builds its instances there
//
// Those files do the I/O. They act on parts that refer to neither room nor host:
//
//	watermark.Progress  how far a stream's events are received, run, committed and reported
//	pipeline.Pipeline   the pending commit, and the limits on those in flight
//	outbox.Outbox       submitted outputs, with an outbox.Cursor for each stream
//	presence.Table      presence values, with presence.Uncommitted for those of recent turns
//	workqueue.Queue     when wakes, long scans, moves and maintenance start
//	pageload.Planner    the page that a turn waits for, and the prefetch of the next
//	cachecopy.Sender    the snapshot and later writes of a room that is moving
//
// A room's state in memory is speculative: it includes turns that the store has
// not acknowledged. Nothing but presence leaves the host before that
// acknowledgment, and gateways retain events until then, so a room can be dropped
// at any moment. That is the response to every failure. The next owner starts from
// the stored header, and the gateways replay the rest.
//
// All state belongs to one event loop, except that of an executor while it computes.
package host
