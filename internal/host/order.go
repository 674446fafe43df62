package host

import (
	"encoding/json"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// executeOrder carries out a controller's order.
func (h *Host) executeOrder(order *protocol.Order, reply func(body []byte, err error)) {
	switch r := h.roomsByID[order.Room]; {
	case order.Kind == protocol.OrderShed:
		h.shedLoad(order, func() { reply(nil, nil) })
	case order.Kind == protocol.OrderSurvey:
		reply(json.Marshal(h.surveyRooms(string(order.Room))))
	case order.Kind != protocol.OrderMove && order.Kind != protocol.OrderDescribe:
		reply(nil, fmt.Errorf("host %s does not support order kind %d", h.config.ID, order.Kind))
	case r == nil:
		reply(nil, fmt.Errorf("host %s does not hold room %q", h.config.ID, order.Room))
	case order.Kind == protocol.OrderMove:
		r.callAfterCopy(func() { r.moveToHost(order.Target, interruptTasks, func(err error) { reply(nil, err) }) })
	default:
		reply(json.Marshal(r.buildDescription()))
	}
}

// roomDescription is what only the owner knows about a room.
type roomDescription struct {
	Phase               string   `json:"phase"`
	RunState            runState `json:"run_state"`
	IsHibernated        bool     `json:"hibernated"`
	IsMoving            bool     `json:"moving"`
	StreamCount         int      `json:"streams"`
	AttachedStreamCount int      `json:"attached_streams"`
	PresenceCount       int      `json:"presence_values"`
	OutboxBytes         int      `json:"outbox_bytes"`
	CacheBytes          int      `json:"cache_bytes"`
	QueuedEventCount    int      `json:"queued_events"`
	InFlightCommitCount int      `json:"commits_in_flight"`
	TaskCount           int      `json:"running_tasks"`
	LastError           string   `json:"last_error,omitempty"`
}

func (r *room) buildDescription() roomDescription {
	description := roomDescription{
		Phase: r.phase.String(), RunState: r.getRunState(), IsHibernated: r.activity == nil, IsMoving: r.outgoing != nil || r.incoming != nil,
		StreamCount: len(r.streams), AttachedStreamCount: r.streams.countAttached(), PresenceCount: r.presence.Len(),
		OutboxBytes: r.outbox.GetSize(), LastError: r.host.roomErrors.findError(r.id),
	}
	if a := r.activity; a != nil {
		description.CacheBytes, description.QueuedEventCount = a.cacheBytes, a.queue.Len()
		description.InFlightCommitCount, description.TaskCount = a.pipeline.GetInFlightCount(), a.taskCount
	}
	return description
}
